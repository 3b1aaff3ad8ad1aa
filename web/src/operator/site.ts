import { fetchJson } from "../common/api";

/** Exceeds the delay of a request whose response is shown as current. */
const AGE_MARGIN_SECONDS = 5;
const MAX_INCREMENT_SECONDS = 60;

export interface Position {
  x: number;
  y: number;
}

/** See src/audience/counts.hpp. */
export interface AudienceCounts {
  session_count: number;
  good_count: number;
  refused_count: number;
  slow_start_count: number;
  frozen_count: number;
  startup_deciseconds: number;
  viewer_count: number;
  total_kbps: number;
}

export interface PoleReport {
  audience: { counts: AudienceCounts }[];
  battery_percent: number | null;
  is_battery_unreadable: boolean;
  battery_minutes_left: number | null;
  backbone_busy_percent: number;
  access_busy_percent: number;
  loss_percent: number;
  viewer_count: number;
  min_layer_count: number;
  max_layer_count: number;
  cache_used_bytes: number;
  cache_limit_bytes: number;
  custody_used_bytes: number;
  custody_limit_bytes: number;
  links: { neighbor: string; loss_percent: number }[];
  publishing: { lost_source_seconds: number; base_backlog_count: number; backlog_count: number };
  feed_delays: { feed: string; delay_milliseconds: number }[];
  release: { version: string };
}

/** A pole, or the device of a camera or a crew. */
export interface Pole {
  id: string;
  label: string;
  position: Position | null;
  is_local: boolean;
  is_silent: boolean;
  is_dead: boolean;
  is_cut_off: boolean;
  is_stale: boolean;
  /** Seconds; null unless the pole is asleep. */
  wakes_in: number | null;
  feeds: string[];
  report: PoleReport | null;
  report_age: number;
}

export interface Site {
  poles: Pole[];
  cameras: Pole[];
  audience: {
    total: AudienceCounts;
    stages: { name: string; title: string; counts: AudienceCounts }[];
  };
  alerts: { pole: string; cause: string; is_critical: boolean; message: string }[];
  can_inject_faults: boolean;
  /** The value of Date.now() when the request was sent. */
  requestedAt: number;
}

export interface Fault {
  action: string;
  node: string;
  for_s: number;
  rate?: number;
}

function createHeaders(token: string): HeadersInit {
  return { Authorization: `Bearer ${token}` };
}

export function fetchOperatorJson<T>(token: string, path: string): Promise<T> {
  return fetchJson<T>(`/api/operator/${path}`, { headers: createHeaders(token) });
}

/** Returns a function that fetches the site. It downloads only the reports that are new to it. */
export function createSiteFetcher(token: string): () => Promise<Site> {
  const reports = new Map<string, PoleReport>();
  let previousRequestAt = 0;
  const restoreReport = (pole: Pole): Pole => {
    if (pole.report) reports.set(pole.id, pole.report);
    return pole.report_age > 0 ? { ...pole, report: reports.get(pole.id) ?? null } : pole;
  };
  return async () => {
    const requestedAt = Date.now();
    const maxAge = Math.ceil(Math.abs(requestedAt - previousRequestAt) / 1000) + AGE_MARGIN_SECONDS;
    const query = maxAge < MAX_INCREMENT_SECONDS ? `?max_report_age=${maxAge}` : "";
    const site = await fetchOperatorJson<Site>(token, `site${query}`);
    previousRequestAt = requestedAt;
    return {
      ...site,
      poles: site.poles.map(restoreReport),
      cameras: site.cameras.map(restoreReport),
      requestedAt,
    };
  };
}

/** Returns `site` as it is known after `seconds` without an update: no report is current. */
export function markSiteStale(site: Site, seconds: number): Site {
  const markStale = (pole: Pole) => ({
    ...pole,
    is_stale: true,
    report_age: pole.report_age + seconds,
  });
  return { ...site, poles: site.poles.map(markStale), cameras: site.cameras.map(markStale) };
}

export function getCurrentReport(pole: Pole): PoleReport | null {
  return pole.is_stale ? null : pole.report;
}

export function isAsleep(pole: Pole): boolean {
  return typeof pole.wakes_in === "number";
}

/** Counts the poles that have neither a current report nor a known reason for its absence. */
export function countUnknownPoles(site: Site): number {
  return site.poles.filter(
    (pole) => !getCurrentReport(pole) && !pole.is_dead && !pole.is_cut_off && !isAsleep(pole),
  ).length;
}

export function injectFault(token: string, fault: Fault): Promise<unknown> {
  const body = JSON.stringify(fault);
  return fetchJson("/api/operator/faults", { method: "POST", headers: createHeaders(token), body });
}

export function getPoleName(pole: Pole): string {
  return pole.label || pole.id.slice(0, 8);
}
