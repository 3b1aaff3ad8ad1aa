import { sleep } from "./async";

export const SEGMENT_SECONDS = 2;
export const MAX_LAYER_COUNT = 4;
/** The gateway ends every request within 10 s. */
const REQUEST_TIMEOUT_MS = 12_000;
const QUIET_MARGIN_MS = 2000;

/** After a refusal, optional requests wait until this time, which is after the retry. */
let quietUntil = 0;

export interface Stream {
  id: string;
  name: string;
  versioned_name: string;
  kind: "live" | "clip";
  title: string;
  layer_kbps: number[];
  /** Null while a live feed runs. */
  segment_count: number | null;
  duration: number;
  published_at: number;
  cut: { source: string; first_segment: number } | null;
}

export interface ResolvedStream extends Stream {
  published_segment_count: number;
  /** The segments before this one have expired, or are about to. */
  start_segment?: number;
}

export interface RunningFeed extends ResolvedStream {
  /** How many seconds the camera has captured. */
  live_position: number;
}

export interface CatalogPage {
  streams: Stream[];
  total_count: number;
}

/** An error that the gateway reported, as opposed to a failure to reach it. */
export class GatewayError extends Error {
  constructor(
    readonly code: string,
    message: string,
    /** From the Retry-After header; 0 without one. */
    readonly retryAfterMs: number,
  ) {
    super(message);
  }
}

export function hasErrorCode(error: unknown, ...codes: string[]): error is GatewayError {
  return error instanceof GatewayError && codes.includes(error.code);
}

function parseJson<Value>(body: ArrayBuffer): Value {
  return JSON.parse(new TextDecoder().decode(body)) as Value;
}

export interface Timeouts {
  headerMs?: number;
  /** The longest silence within the body. */
  idleMs?: number;
  totalMs?: number;
}

/** Calls `onProgress` before each wait for more of the body. */
async function readBody(response: Response, onProgress: () => void): Promise<ArrayBuffer> {
  const reader = response.body!.getReader();
  const chunks = [];
  for (;;) {
    onProgress();
    const { value } = await reader.read();
    if (!value) return joinBytes(chunks).buffer;
    chunks.push(value);
  }
}

export function joinBytes(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

export async function fetchBytes(
  url: string,
  options: RequestInit = {},
  { headerMs = REQUEST_TIMEOUT_MS, totalMs = REQUEST_TIMEOUT_MS, idleMs = totalMs }: Timeouts = {},
) {
  // AbortSignal.any() would do this, but Safari has it only from 17.4.
  const request = new AbortController();
  const abortRequest = () => request.abort();
  let idleTimer = setTimeout(abortRequest, headerMs);
  const totalTimer = setTimeout(abortRequest, totalMs);
  options.signal?.addEventListener("abort", abortRequest);
  try {
    const response = await fetch(url, { ...options, signal: request.signal });
    const headersReceivedAt = performance.now();
    const body = await readBody(response, () => {
      clearTimeout(idleTimer);
      idleTimer = setTimeout(abortRequest, idleMs);
    });
    options.signal?.throwIfAborted();
    const transferMs = performance.now() - headersReceivedAt;
    if (response.ok) return { body, headers: response.headers, transferMs };
    const { error } = parseJson<{ error: { code: string; message: string } }>(body);
    const retryAfterMs = 1000 * Number(response.headers.get("Retry-After"));
    if (retryAfterMs > 0) quietUntil = performance.now() + retryAfterMs + QUIET_MARGIN_MS;
    throw new GatewayError(error.code, error.message, retryAfterMs);
  } finally {
    clearTimeout(idleTimer);
    clearTimeout(totalTimer);
    options.signal?.removeEventListener("abort", abortRequest);
  }
}

export async function fetchJson<Value>(
  url: string,
  options?: RequestInit,
  timeouts?: Timeouts,
): Promise<Value> {
  return parseJson((await fetchBytes(url, options, timeouts)).body);
}

/** Resolves once the pole no longer refuses this page, so that a full pole gets no optional requests. */
export async function waitForCapacity(): Promise<void> {
  while (performance.now() < quietUntil) await sleep(quietUntil - performance.now());
}

export async function fetchCatalog(kind: Stream["kind"], offset: number, limit: number) {
  await waitForCapacity();
  return fetchJson<CatalogPage>(`/api/catalog?kind=${kind}&offset=${offset}&limit=${limit}`);
}

export function getMediaUrl(stream: Stream, fileName: string): string {
  return `/hls${stream.versioned_name}/${fileName}`;
}

export function isLive(stream: ResolvedStream): stream is RunningFeed;
export function isLive(stream: Stream): boolean;
export function isLive(stream: Stream): boolean {
  return stream.segment_count === null;
}

/** Returns the live `stream` as if it had ended after its published segments. */
export function toEndedStream(stream: ResolvedStream): ResolvedStream {
  const duration = stream.published_segment_count * SEGMENT_SECONDS;
  return { ...stream, segment_count: stream.published_segment_count, duration };
}
