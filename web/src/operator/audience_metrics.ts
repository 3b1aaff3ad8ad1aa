import type { AudienceCounts, PoleReport } from "./site";

export const TARGET_GOOD_RATIO = 0.99;
/** These two values fill a gauge. */
const MAX_STARTUP_SECONDS = 4;
const MAX_KBPS = 2500;

export interface Reading {
  /** How full the gauge is, from 0 to 1. */
  ratio: number;
  /** At most four characters. */
  shortText: string;
  text: string;
}

const NO_READING: Reading = { ratio: 0, shortText: "–", text: "–" };

/** `round` goes towards the worse value, so that one bad session is never shown as none. */
function readShare(count: number, sessionCount: number, round = Math.ceil): Reading {
  if (sessionCount === 0) return NO_READING;
  return {
    ratio: count / sessionCount,
    shortText: `${round((100 * count) / sessionCount)}%`,
    text: `${round((1000 * count) / sessionCount) / 10}%`,
  };
}

export const AUDIENCE_METRICS = {
  "Good sessions": (counts) => readShare(counts.good_count, counts.session_count, Math.floor),
  Froze: (counts) => readShare(counts.frozen_count, counts.session_count),
  "Slow start": (counts) => readShare(counts.slow_start_count, counts.session_count),
  Refused: (counts) => readShare(counts.refused_count, counts.session_count),
  Startup: (counts) => {
    if (counts.session_count === 0) return NO_READING;
    const seconds = counts.startup_deciseconds / 10 / counts.session_count;
    return {
      ratio: Math.min(1, seconds / MAX_STARTUP_SECONDS),
      shortText: `${seconds.toFixed(seconds < 9.95 ? 1 : 0)}s`,
      text: `${seconds.toFixed(1)} s`,
    };
  },
  Picture: (counts) => {
    if (counts.viewer_count === 0) return NO_READING;
    const kbps = Math.round(counts.total_kbps / counts.viewer_count);
    return { ratio: Math.min(1, kbps / MAX_KBPS), shortText: `${kbps}`, text: `${kbps} kbps` };
  },
} satisfies Record<string, (counts: AudienceCounts) => Reading>;

export type AudienceMetricName = keyof typeof AUDIENCE_METRICS;
export const AUDIENCE_METRIC_NAMES = Object.keys(AUDIENCE_METRICS) as AudienceMetricName[];

/** Returns the reading over all the stages of one pole. */
export function readPoleAudience(name: AudienceMetricName, report: PoleReport): Reading {
  const [first, ...others] = report.audience;
  if (!first) return NO_READING;
  const total = { ...first.counts };
  for (const { counts } of others)
    for (const key of Object.keys(total) as (keyof AudienceCounts)[]) total[key] += counts[key];
  return AUDIENCE_METRICS[name](total);
}
