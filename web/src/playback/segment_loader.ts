import { SEGMENT_SECONDS, type ResolvedStream } from "../common/api";
import { sleep } from "../common/async";
import type { MediaSink } from "./media_sink";
import { SegmentFetcher } from "./segment_fetcher";

const MAX_BUFFER_SECONDS = 8;
const IDLE_DELAY_MS = 100;

export interface LoaderCallbacks {
  /** Returns the newest description. */
  getStream(): ResolvedStream;
  onLivePosition(livePosition: number): void;
  /** Gets errors that no retry can fix. */
  onFailure(error: unknown): void;
}

/** Keeps the buffer of a sink filled with the segments of one version of a stream. */
export class SegmentLoader {
  /** The layer count of each buffered segment, by segment number. */
  readonly #layerCounts = new Map<number, number>();
  readonly #videoFetcher: SegmentFetcher;
  #fetcher: SegmentFetcher;
  #openTimeline?: string;
  #currentRun = new AbortController();
  #runQueue = Promise.resolve();

  constructor(
    private readonly sink: MediaSink,
    private readonly callbacks: LoaderCallbacks,
  ) {
    this.#fetcher = this.#videoFetcher = new SegmentFetcher("video", sink.maxLayerCount);
  }

  loadFrom(position: number): void {
    this.stopLoading();
    const { signal } = (this.#currentRun = new AbortController());
    this.#runQueue = this.#runQueue
      .then(() => this.#loadSegments(this.#fetcher, position, signal))
      .catch((error: unknown) => {
        if (!signal.aborted) this.callbacks.onFailure(error);
      });
  }

  /** Makes the next loadFrom() play sound only, until the pole accepts a request for video. */
  selectSoundOnly(): void {
    this.#fetcher = new SegmentFetcher("audio");
  }

  isSoundOnly(): boolean {
    return this.#fetcher !== this.#videoFetcher;
  }

  isRefused(): boolean {
    return this.#fetcher.isRefused;
  }

  stopLoading(): void {
    this.#currentRun.abort();
  }

  /** Returns undefined if no segment is buffered at `position`. */
  getLayerCount(position: number): number | undefined {
    return this.#layerCounts.get(Math.floor(position / SEGMENT_SECONDS));
  }

  async #openStream(fetcher: SegmentFetcher, signal: AbortSignal): Promise<void> {
    const stream = this.callbacks.getStream();
    const timeline = `${fetcher.mediaType} ${stream.versioned_name}`;
    while (timeline !== this.#openTimeline) {
      signal.throwIfAborted();
      const initSegment = await fetcher.fetchInitSegment(stream, signal);
      if (initSegment) {
        await this.sink.openStream(initSegment, fetcher.mediaType);
        this.#openTimeline = timeline;
      } else {
        await sleep(IDLE_DELAY_MS);
      }
    }
  }

  async #loadSegments(fetcher: SegmentFetcher, position: number, signal: AbortSignal) {
    await this.#openStream(fetcher, signal);
    this.#layerCounts.clear();
    await this.sink.seekTo(position);
    let segment = Math.floor(position / SEGMENT_SECONDS);
    while (segment < (this.callbacks.getStream().segment_count ?? Infinity)) {
      signal.throwIfAborted();
      const hasRoom = this.#getBufferMs(segment) <= 1000 * MAX_BUFFER_SECONDS;
      if (hasRoom && (await this.#loadSegment(fetcher, segment, signal))) segment++;
      else await sleep(IDLE_DELAY_MS);
      if (fetcher !== this.#videoFetcher) await this.#retryVideo(signal);
    }
    this.sink.endStream();
  }

  #getBufferMs(segment: number): number {
    const bufferedSeconds = segment * SEGMENT_SECONDS - this.sink.getStatus().position;
    return Math.round(1000 * Math.max(0, bufferedSeconds));
  }

  async #loadSegment(fetcher: SegmentFetcher, segment: number, signal: AbortSignal) {
    const stream = this.callbacks.getStream();
    const fetched = await fetcher.fetchSegment(stream, segment, this.#getBufferMs(segment), signal);
    if (!fetched) return false;
    this.#layerCounts.set(segment, fetched.layerCount);
    this.#layerCounts.delete(segment - (2 * MAX_BUFFER_SECONDS) / SEGMENT_SECONDS);
    await this.sink.appendSegment(fetched.body);
    signal.throwIfAborted();
    this.callbacks.onLivePosition(fetched.livePosition);
    return true;
  }

  async #retryVideo(signal: AbortSignal): Promise<void> {
    const { position, isPaused } = this.sink.getStatus();
    const segment = Math.floor(position / SEGMENT_SECONDS);
    if (isPaused) return;
    const fetched = await this.#videoFetcher.fetchSegment(
      this.callbacks.getStream(),
      segment,
      0,
      signal,
    );
    signal.throwIfAborted();
    if (fetched && !this.#videoFetcher.isRefused) {
      this.#fetcher = this.#videoFetcher;
      this.loadFrom(this.sink.getStatus().position);
    }
  }
}
