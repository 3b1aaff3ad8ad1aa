import {
  fetchBytes,
  GatewayError,
  getMediaUrl,
  hasErrorCode,
  type ResolvedStream,
  type Timeouts,
} from "../common/api";
import { settings } from "../common/settings";
import { findCopy, INIT_SEGMENT, readBody, saveCopy } from "../copies/copy_store";
import { LinkEstimator } from "./link_estimator";
import type { MediaType } from "./media_sink";

/** The gateway stops waiting for enhancement layers when this much video remains buffered. */
const MIN_BUFFER_MS = 1200;
/** With this much left, an unfinished request is replaced by one for the base layer alone. */
const FALLBACK_BUFFER_MS = 700;
/** After a base-only segment, the pole is probably full and a repetition would add to its load. */
const LATE_FALLBACK_BUFFER_MS = 150;
const MAX_REPORTED_MS = 60_000;
/** The timeouts are short, because a connection goes silent when the phone moves to another pole. */
const MIN_HEADER_TIMEOUT_MS = 4000;
const IDLE_TIMEOUT_MS = 1000;
const RETRY_INTERVAL_MS = 400;

export interface FetchedSegment {
  body: ArrayBuffer;
  /** 0 for sound only. */
  layerCount: number;
  /** 0 unless the response tells how far a live feed has got. */
  livePosition: number;
}

/**
 * Gets the files of one media type from the store or else the gateway.
 * A method resolves to undefined after a failure that a retry
 * may fix, and rejects after any other.
 */
export class SegmentFetcher {
  /** The pole's last answer was that it has no capacity for this viewer. */
  isRefused = false;
  readonly #link = new LinkEstimator();
  #retryAt = 0;
  #fallbackBufferMs = FALLBACK_BUFFER_MS;
  /** When the first of the unanswered requests with an empty buffer was made. */
  #stalledAt?: number;

  constructor(
    readonly mediaType: MediaType,
    private readonly maxLayerCount = 1,
  ) {}

  async fetchInitSegment(
    stream: ResolvedStream,
    signal: AbortSignal,
  ): Promise<ArrayBuffer | undefined> {
    const stored = await this.#readCopy(stream, INIT_SEGMENT);
    if (stored || !this.#canSendRequest()) return stored?.body;
    const url = getMediaUrl(stream, this.mediaType === "video" ? "init.mp4" : "init.m4a");
    const response = await this.#fetchFile(url, signal, { headerMs: MIN_HEADER_TIMEOUT_MS });
    if (response && this.mediaType === "video") saveCopy(stream, INIT_SEGMENT, 1, response.body);
    return response?.body;
  }

  /** `bufferMs` is how long the player can go on without `segment`. */
  async fetchSegment(
    stream: ResolvedStream,
    segment: number,
    bufferMs: number,
    signal: AbortSignal,
  ): Promise<FetchedSegment | undefined> {
    const stored = await this.#readCopy(stream, segment);
    if (stored || !this.#canSendRequest()) return stored;
    const waitMs = Math.max(0, bufferMs - MIN_BUFFER_MS);
    const layerCount = waitMs === 0 ? 1 : this.#chooseLayerCount(stream);
    this.#stalledAt = bufferMs === 0 ? (this.#stalledAt ?? performance.now()) : undefined;
    const stalledMs = Math.round(
      Math.min(performance.now() - (this.#stalledAt ?? Infinity), MAX_REPORTED_MS),
    );
    const bufferQuery = `buffer_ms=${bufferMs}&stalled_ms=${Math.max(0, stalledMs)}`;
    const fileName =
      this.mediaType === "video"
        ? `${segment}.m4s?layers=${layerCount}&wait_ms=${waitMs}&${bufferQuery}`
        : `${segment}.m4a?${bufferQuery}`;
    const response = await this.#fetchFile(getMediaUrl(stream, fileName), signal, {
      headerMs: Math.max(bufferMs + IDLE_TIMEOUT_MS, MIN_HEADER_TIMEOUT_MS),
      idleMs: IDLE_TIMEOUT_MS,
      totalMs: layerCount > 1 ? bufferMs - this.#fallbackBufferMs : undefined,
    });
    if (!response) return;
    this.isRefused = false;
    this.#link.recordTransfer(response.body.byteLength, response.transferMs);
    const fetched = {
      body: response.body,
      layerCount: Number(response.headers.get("Ridgecast-Layers")),
      livePosition: Number(response.headers.get("Ridgecast-Live-Position")),
    };
    this.#stalledAt = undefined;
    this.#fallbackBufferMs = fetched.layerCount > 1 ? FALLBACK_BUFFER_MS : LATE_FALLBACK_BUFFER_MS;
    if (this.mediaType === "video") saveCopy(stream, segment, fetched.layerCount, fetched.body);
    return fetched;
  }

  #canSendRequest(): boolean {
    return performance.now() >= this.#retryAt;
  }

  async #readCopy(stream: ResolvedStream, segment: number): Promise<FetchedSegment | undefined> {
    const copy = this.mediaType === "video" ? findCopy(stream, segment) : undefined;
    const body = copy && (await readBody(copy));
    return body && { body, layerCount: copy.layerCount, livePosition: 0 };
  }

  #chooseLayerCount(stream: ResolvedStream): number {
    if (settings.value.isBatterySaverOn || document.hidden) return 1;
    return Math.min(this.maxLayerCount, this.#link.countFittingLayers(stream.layer_kbps));
  }

  async #fetchFile(url: string, signal: AbortSignal, timeouts: Timeouts) {
    const startedAt = performance.now();
    try {
      return await fetchBytes(url, { signal }, timeouts);
    } catch (error) {
      if (signal.aborted || hasErrorCode(error, "withdrawn", "invalid_input")) throw error;
      if (timeouts.totalMs && !(error instanceof GatewayError)) this.#link.recordFailure();
      this.#retryAt = startedAt + RETRY_INTERVAL_MS;
      this.isRefused = false;
      if (hasErrorCode(error, "over_capacity")) {
        this.isRefused = true;
        this.#retryAt = Math.max(this.#retryAt, performance.now() + error.retryAfterMs);
      }
    }
  }
}
