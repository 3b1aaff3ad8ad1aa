import type { Rendition } from "../channel/segment_assembler";
import { withTimeout } from "../common/async";
import { CaptionTrack } from "./caption_track";
import type { MediaSink, SinkFactory, SinkStatus } from "./media_sink";

/** A sink that takes this long over one call, or over one frame that it has, is replaced. */
export const SINK_TIMEOUT_MS = 8000;
/** After this long without a failure, the next one starts again with the first factory. */
const FAILURE_MEMORY_MS = 30_000;

/**
 * Calls a sink in order, and replaces it when a call fails or hangs. The viewer's position, pause
 * and mute survive a replacement.
 */
export class SinkDriver {
  readonly captions = new CaptionTrack();
  #sink?: MediaSink;
  #factoryIndex = 0;
  #failedAt = -Infinity;
  #callQueue = Promise.resolve();
  /** Queued calls of an earlier generation are skipped. */
  #generation = 0;
  #openTimeline?: string;
  #status: SinkStatus = {
    position: 0,
    isPaused: false,
    isMuted: false,
    hasEnded: false,
    hasDecodeError: false,
    resolution: 0,
  };
  /** Stands in for the sink's position until it has media there. */
  #isSeeking = false;
  /** The stream has ended with no media at the position of the seek, which a sink cannot report. */
  #hasEndedEmpty = false;
  #isMuted = false;
  #isRefillQueued = false;
  #releaseHold?: () => void;

  /** After `onReplaced`, the caller must seek and append again, unless hasSink() is false. */
  constructor(
    private readonly factories: SinkFactory[],
    private readonly onReplaced: () => void,
  ) {
    this.#createSink();
  }

  hasSink(): boolean {
    return this.#sink !== undefined;
  }

  isSeeking(): boolean {
    return this.#isSeeking;
  }

  getElement(): HTMLElement | undefined {
    return this.#sink?.element;
  }

  getMaxLayerCount(): number {
    return this.#sink?.maxLayerCount ?? 1;
  }

  /** Never replaces the sink, so a caller's request cannot change in the middle of its work. */
  pollStatus(): SinkStatus {
    if (!this.#isRefillQueued && this.#sink?.needsRefill?.()) {
      this.#isRefillQueued = true;
      this.#enqueueCall(async (sink) => {
        await sink.refillBuffer?.();
        this.#isRefillQueued = false;
      });
    }
    const status = this.#sink?.getStatus();
    if (status?.hasDecodeError) this.#status = { ...this.#status, hasDecodeError: true };
    else if (status && !this.#isSeeking) this.#status = status;
    else if (status)
      this.#status = { ...status, position: this.#status.position, hasEnded: this.#hasEndedEmpty };
    return this.#status;
  }

  /** Discards all media, including that of queued calls. */
  seekTo(position: number, rendition?: Rendition): void {
    this.#discardCalls();
    this.#isSeeking = true;
    this.#status = { ...this.#status, position, hasEnded: false };
    if (!rendition) return;
    const mediaType = rendition.isSoundOnly ? "audio" : "video";
    const timeline = `${mediaType} ${rendition.stream.versioned_name}`;
    this.#enqueueCall(async (sink) => {
      if (timeline !== this.#openTimeline) await sink.openStream(rendition.initSegment, mediaType);
      if (sink === this.#sink) this.#openTimeline = timeline;
      await sink.seekTo(position);
    });
  }

  /** Delays the later calls until releaseHold() or seekTo(). */
  holdPlayback(): void {
    const released = new Promise<void>((resolve) => (this.#releaseHold = resolve));
    this.#callQueue = this.#callQueue.then(() => released);
  }

  releaseHold(): void {
    this.#releaseHold?.();
  }

  /** Appends nothing if `body` resolves to undefined. */
  appendSegment(
    body: ArrayBuffer | Promise<ArrayBuffer | undefined>,
    rate: number,
    seconds: number,
  ): void {
    const generation = this.#generation;
    this.#enqueueCall(async (sink) => {
      const bytes = await body;
      if (bytes && generation === this.#generation) this.captions.addFragment(bytes);
      if (bytes) await sink.appendSegment(bytes, rate, seconds);
      if (generation === this.#generation) this.#isSeeking = false;
    });
  }

  endStream(): void {
    this.#enqueueCall((sink) => {
      if (this.#isSeeking) this.#hasEndedEmpty = true;
      else sink.endStream();
      return Promise.resolve();
    });
  }

  setPaused(isPaused: boolean): void {
    this.#status = { ...this.#status, isPaused };
    this.#sink?.setPaused(isPaused);
  }

  setMuted(isMuted: boolean): void {
    this.#isMuted = isMuted;
    this.#sink?.setMuted(isMuted);
  }

  replaceSink(): void {
    const now = performance.now();
    this.#factoryIndex = now - this.#failedAt > FAILURE_MEMORY_MS ? 0 : this.#factoryIndex + 1;
    this.#failedAt = now;
    this.close();
    this.#isSeeking = true;
    this.#status = { ...this.#status, hasDecodeError: false };
    this.#createSink();
    this.onReplaced();
  }

  close(): void {
    this.#discardCalls();
    this.#callQueue = Promise.resolve();
    this.#sink?.close();
    this.#sink = this.#openTimeline = undefined;
  }

  #discardCalls(): void {
    this.#generation++;
    this.captions.clear();
    this.#hasEndedEmpty = this.#isRefillQueued = false;
    this.releaseHold();
  }

  #createSink(): void {
    for (; this.#factoryIndex < this.factories.length; this.#factoryIndex++) {
      try {
        this.#sink = this.factories[this.#factoryIndex]!();
        this.#sink.setMuted(this.#isMuted);
        if (this.#status.isPaused) this.#sink.setPaused(true);
        return;
      } catch {
        // The browser denies a facility that this sink needs, such as workers or Web Audio.
        this.#sink = undefined;
      }
    }
  }

  /** The first call of a sink may have to download its decoder, so the timeout is generous. */
  #enqueueCall(call: (sink: MediaSink) => Promise<void>): void {
    const [sink, generation] = [this.#sink, this.#generation];
    this.#callQueue = this.#callQueue.then(async () => {
      if (!sink || generation !== this.#generation) return;
      try {
        await withTimeout(call(sink), SINK_TIMEOUT_MS);
      } catch {
        if (sink === this.#sink) this.replaceSink();
      }
    });
  }
}
