export const SEGMENT_SECONDS = 2;
export const MAX_LAYER_COUNT = 4;
/** The gateway ends every request within 10 s. */
const REQUEST_TIMEOUT_MS = 12_000;

export interface Stream {
  id: string;
  name: string;
  versioned_name: string;
  kind: "live" | "clip";
  title: string;
  /** Null while a live feed runs. */
  segment_count: number | null;
  duration: number;
  published_at: number;
  /** In the channel's catalogue: the feed has not ended, but its camera sends nothing. */
  is_silent?: true;
  /** The running feed is published 3 s or more after its capture. */
  is_late?: true;
  cut: { source: string; first_segment: number } | null;
}

export interface ResolvedStream extends Stream {
  revision: number;
  layer_kbps: number[];
  /** The feed may have more than `segment_count` segments. */
  is_length_estimated?: boolean;
  /** The segments before this one have expired, or are about to. */
  start_segment?: number;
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

export function joinBytes(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

export async function fetchBytes(url: string, options: RequestInit = {}): Promise<ArrayBuffer> {
  // AbortSignal.timeout() would do this, but Safari has it only from 16.
  const request = new AbortController();
  const timer = setTimeout(() => request.abort(), REQUEST_TIMEOUT_MS);
  try {
    const response = await fetch(url, { ...options, signal: request.signal });
    const body = await response.arrayBuffer();
    if (response.ok) return body;
    const { error } = parseJson<{ error: { code: string; message: string } }>(body);
    throw new GatewayError(error.code, error.message);
  } finally {
    clearTimeout(timer);
  }
}

export async function fetchJson<Value>(url: string, options?: RequestInit): Promise<Value> {
  return parseJson(await fetchBytes(url, options));
}

export function fetchCatalog(kind: Stream["kind"], offset: number, limit: number) {
  return fetchJson<CatalogPage>(`/api/catalog?kind=${kind}&offset=${offset}&limit=${limit}`);
}

export function isLive(stream: Stream): boolean {
  return stream.segment_count === null;
}

/** Returns the live `stream` as if it had ended after `segmentCount` segments. */
export function toEndedStream(stream: ResolvedStream, segmentCount: number): ResolvedStream {
  return { ...stream, segment_count: segmentCount, duration: segmentCount * SEGMENT_SECONDS };
}
