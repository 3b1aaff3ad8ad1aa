import { MAX_LAYER_COUNT } from "../common/api";
import { formatBytes } from "../common/format";
import {
  AUDIENCE_METRIC_NAMES,
  readPoleAudience,
  type AudienceMetricName,
  type Reading,
} from "./audience_metrics";
import type { PoleReport } from "./site";

/** The design limit of one pole. */
const MAX_VIEWER_COUNT = 800;

function readPercent(percent: number, text = `${percent}%`): Reading {
  return { ratio: percent / 100, shortText: `${percent}%`, text };
}

function readSpace(usedBytes: number, limitBytes: number): Reading {
  const percent = limitBytes > 0 ? Math.round((100 * usedBytes) / limitBytes) : 0;
  return readPercent(percent, `${formatBytes(usedBytes)} of ${formatBytes(limitBytes)}`);
}

const DEVICE_METRICS = {
  Battery: ({ battery_percent: percent, is_battery_unreadable }) => {
    if (is_battery_unreadable) return { ratio: 0, shortText: "?", text: "Unreadable" };
    return percent === null
      ? { ratio: 0, shortText: "–", text: "Not monitored" }
      : readPercent(percent);
  },
  "Hours left": ({ battery_minutes_left: minutes }) => {
    if (!minutes && minutes !== 0) return { ratio: 0, shortText: "–", text: "No discharge seen" };
    const hours = minutes / 60;
    const shortText = `${hours.toFixed(hours < 10 ? 1 : 0)} h`;
    return { ratio: Math.min(1, hours / 24), shortText, text: shortText };
  },
  Airtime: ({ backbone_busy_percent: backbone, access_busy_percent: access }) =>
    readPercent(Math.max(backbone, access), `backbone ${backbone}% · access ${access}%`),
  Loss: (report) => readPercent(report.loss_percent),
  Viewers: ({ viewer_count: count }) => ({
    ratio: Math.min(1, Math.log1p(count) / Math.log1p(MAX_VIEWER_COUNT)),
    shortText: `${count}`,
    text: `${count}`,
  }),
  Layers: ({ min_layer_count: min, max_layer_count: max }) => {
    const shortText = min === max ? `${max}` : `${min}–${max}`;
    const text = max > 0 ? `${shortText} of ${MAX_LAYER_COUNT}` : "No live feed";
    return { ratio: min / MAX_LAYER_COUNT, shortText, text };
  },
  Cache: (report) => readSpace(report.cache_used_bytes, report.cache_limit_bytes),
  Custody: (report) => readSpace(report.custody_used_bytes, report.custody_limit_bytes),
} satisfies Record<string, (report: PoleReport) => Reading>;

type DeviceMetricName = keyof typeof DEVICE_METRICS;
export type MetricName = AudienceMetricName | DeviceMetricName;
export const METRIC_NAMES = [
  ...AUDIENCE_METRIC_NAMES,
  ...Object.keys(DEVICE_METRICS),
] as MetricName[];

export function readPoleMetric(name: MetricName, report: PoleReport): Reading {
  return name in DEVICE_METRICS
    ? DEVICE_METRICS[name as DeviceMetricName](report)
    : readPoleAudience(name as AudienceMetricName, report);
}
