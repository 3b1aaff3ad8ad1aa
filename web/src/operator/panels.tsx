import { useState } from "preact/hooks";
import { fetchCatalog } from "../common/api";
import { formatDuration, formatTitle } from "../common/format";
import { usePolling } from "../common/use_polling";
import { Player } from "../player/player";
import { AlertLog } from "./alert_log";
import { METRIC_NAMES, readPoleMetric } from "./pole_metrics";
import {
  countUnknownPoles,
  getPoleName,
  injectFault,
  isAsleep,
  type Pole,
  type PoleReport,
  type Site,
} from "./site";
import type { SelectionProps } from "./valley_map";

const FAULT_SECONDS = 30;
const FAULTS = {
  "Kill pole": { action: "kill" },
  "Raise loss to 70%": { action: "loss", rate: 0.7 },
  "Jam channel": { action: "jam", rate: 0.5 },
};
const CATALOG_INTERVAL_MS = 5000;
const MAX_FEED_COUNT = 8;
/** A longer reading takes both columns. */
const MAX_NARROW_TEXT_LENGTH = 18;

/** Says what the list of alerts may lack. */
function describeCoverage(site: Site): string {
  const unknownCount = countUnknownPoles(site);
  if (unknownCount > 0)
    return `Still checking: no current report from ${unknownCount} of ${site.poles.length} poles.`;
  if (site.poles.length === 1) return "This pole has not reached any other.";
  return site.alerts.length === 0 ? "None. No pole reports a problem." : "";
}

export function AlertList({
  site,
  isOffline,
  selectedId,
  onSelect,
  token,
}: SelectionProps & { isOffline: boolean; token: string }) {
  const names = new Map(
    [...site.poles, ...site.cameras].map((pole) => [pole.id, getPoleName(pole)]),
  );
  return (
    <section class="panel alerts">
      <h2>
        {isOffline ? "Last known alerts" : "Alerts"} ({site.alerts.length})
      </h2>
      {!isOffline && <p class="secondary coverage">{describeCoverage(site)}</p>}
      {site.alerts.map(({ pole, is_critical, message }) => (
        <button
          class={`alert ${is_critical ? "critical" : "warning"}`}
          aria-current={pole === selectedId}
          onClick={() => onSelect(pole)}
        >
          <strong>{names.get(pole)}</strong> {message}
        </button>
      ))}
      <AlertLog token={token} />
    </section>
  );
}

function FaultButtons({ pole, token }: { pole: Pole; token: string }) {
  const [message, setMessage] = useState(`Emulated faults last ${FAULT_SECONDS} s.`);
  const startFault = ([label, fault]: [string, { action: string }]) =>
    injectFault(token, { ...fault, node: pole.label, for_s: FAULT_SECONDS }).then(
      () => setMessage(`${label}: started for ${FAULT_SECONDS} s.`),
      (error: Error) => setMessage(error.message),
    );
  return (
    <>
      <div class="toolbar">
        {Object.entries(FAULTS).map((entry) => (
          <button class="button" onClick={() => void startFault(entry)}>
            {entry[0]}
          </button>
        ))}
      </div>
      <p class="secondary">{message}</p>
    </>
  );
}

function describeState(pole: Pole): string {
  const age = `${Math.round(pole.report_age)} s ago`;
  if (!pole.is_stale) return pole.report ? `Reported ${age}.` : "Waiting for its first report.";
  let silence = pole.is_cut_off ? "Cut off." : "Silent.";
  if (isAsleep(pole))
    silence = pole.wakes_in ? `Asleep for another ${formatDuration(pole.wakes_in)}.` : "Waking.";
  return `${pole.is_silent ? silence : "Not current."} ${pole.report ? `Last readings, from ${age}:` : "No report."}`;
}

function listReadings(
  report: PoleReport,
  isCamera: boolean,
): [string, { ratio?: number; text: string }][] {
  if (!isCamera) return METRIC_NAMES.map((name) => [name, readPoleMetric(name, report)]);
  const { lost_source_seconds: lostSeconds, base_backlog_count, backlog_count } = report.publishing;
  return [
    ["Source", { text: lostSeconds > 0 ? `Lost for ${formatDuration(lostSeconds)}` : "Not lost" }],
    ...report.feed_delays.map(({ feed, delay_milliseconds }): [string, { text: string }] => [
      `Delay of ${feed.split("/").at(-1) ?? feed}`,
      { text: `${(delay_milliseconds / 1000).toFixed(1)} s from capture` },
    ]),
    ["Custody backlog", { text: `${backlog_count} segments; base layers: ${base_backlog_count}` }],
    ["Battery", readPoleMetric("Battery", report)],
    ["Loss", readPoleMetric("Loss", report)],
  ];
}

interface PoleDetailsProps {
  pole: Pole;
  isCamera: boolean;
  /** Given only if the site is emulated. */
  faultToken?: string;
}

export function PoleDetails({ pole, isCamera, faultToken }: PoleDetailsProps) {
  const { report } = pole;
  return (
    <section class={`panel details ${pole.is_stale ? "stale" : ""}`}>
      <h2>
        {getPoleName(pole)}
        {report && ` · version ${report.release.version}`}
      </h2>
      <p class="secondary state">{describeState(pole)}</p>
      {pole.feeds.length > 0 && <p class="secondary">Feeds: {pole.feeds.join(", ")}</p>}
      {report &&
        listReadings(report, isCamera).map(([name, { ratio = 0, text }]) => (
          <p
            class={`reading-row ${text.length > MAX_NARROW_TEXT_LENGTH ? "wide" : ""}`}
            style={{ "--ratio": `${100 * ratio}%` }}
          >
            {name} <span class="secondary">{text}</span>
          </p>
        ))}
      {faultToken && <FaultButtons key={pole.id} pole={pole} token={faultToken} />}
    </section>
  );
}

/** Plays a live feed. On a real site that costs airtime, so none plays until it is chosen. */
export function FeedMonitor({ shouldAutoplay }: { shouldAutoplay: boolean }) {
  const catalog = usePolling(
    () => fetchCatalog("live", 0, MAX_FEED_COUNT),
    CATALOG_INTERVAL_MS,
    [],
  );
  const feeds = catalog.value?.streams ?? [];
  const [chosenName, setChosenName] = useState<string>();
  const name = chosenName ?? (shouldAutoplay ? feeds[0]?.name : undefined);
  return (
    <section class="feeds">
      {name && <Player name={name} />}
      <div class="toolbar">
        {feeds.map((feed) => (
          <button
            class="button"
            aria-pressed={feed.name === name}
            onClick={() => setChosenName(feed.name === name ? "" : feed.name)}
          >
            {formatTitle(feed)}
          </button>
        ))}
      </div>
    </section>
  );
}
