import type { Stream } from "./api";

const MAX_CLOCK_SKEW_MINUTES = 2;

/** Returns the title of `stream` or, if it has none, the last component of its name. */
export function formatTitle(stream: Pick<Stream, "name" | "title">): string {
  // Unlike decodeURIComponent(), URLSearchParams accepts bytes that are not UTF-8.
  return stream.title || new URLSearchParams(`n=${stream.name.split("/").at(-1)}`).get("n")!;
}

/** Formats `seconds` as M:SS or H:MM:SS. */
export function formatDuration(seconds: number): string {
  const total = Math.max(0, Math.round(seconds));
  const minutesAndSeconds = new Date(total * 1000).toISOString().slice(-10, -5);
  const hours = Math.floor(total / 3600);
  return hours > 0 ? `${hours}:${minutesAndSeconds}` : minutesAndSeconds.replace(/^0/, "");
}

/** Returns "" for a time that is unset or in the future, which means a wrong clock. */
export function formatAge(unixSeconds: number): string {
  const minutes = Math.floor((Date.now() / 1000 - unixSeconds) / 60);
  const format = new Intl.RelativeTimeFormat("en");
  if (unixSeconds === 0 || minutes < -MAX_CLOCK_SKEW_MINUTES) return "";
  if (minutes < 1) return "Just now";
  if (minutes < 60) return format.format(-minutes, "minute");
  if (minutes < 24 * 60) return format.format(-Math.floor(minutes / 60), "hour");
  return format.format(-Math.floor(minutes / (24 * 60)), "day");
}

export function formatBytes(byteCount: number): string {
  const mebibytes = byteCount / 2 ** 20;
  return mebibytes < 1024 ? `${mebibytes.toFixed(0)} MB` : `${(mebibytes / 1024).toFixed(1)} GB`;
}
