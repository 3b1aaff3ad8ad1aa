import { MAX_LAYER_COUNT, SEGMENT_SECONDS } from "../common/api";
import { waitForEvent } from "../common/async";
import type { MediaSink, MediaType, SinkStatus } from "./media_sink";

const BACK_BUFFER_SECONDS = 10;
/** Browsers round the edges of a buffered range to a frame or an audio packet. */
const RANGE_TOLERANCE_SECONDS = 0.05;
// Four layers of up to 720p need level 4, because the lower ones are decoded too.
const VIDEO_CODEC = "vp09.00.40.08";
const IS_WEBKIT = navigator.vendor.startsWith("Apple");

type MediaSourceClasses = Partial<Record<"MediaSource" | "ManagedMediaSource", typeof MediaSource>>;
const classes: MediaSourceClasses = window;
const MediaSourceClass = classes.MediaSource ?? classes.ManagedMediaSource;

function findMimeType(mediaType: MediaType): string | undefined {
  if (mediaType === "picture") return `video/mp4; codecs="${VIDEO_CODEC}"`;
  const videoCodec = mediaType === "video" ? `${VIDEO_CODEC},` : "";
  // Safari accepts only the name of the MP4 sample entry, "Opus", and WebKitGTK only "opus".
  return ["Opus", "opus"]
    .map((audioCodec) => `${mediaType}/mp4; codecs="${videoCodec}${audioCodec}"`)
    .find((type) => MediaSourceClass?.isTypeSupported(type));
}

type Range = [start: number, end: number];

interface QueuedSegment {
  bytes: ArrayBuffer;
  start: number;
  end: number;
  rate: number;
  /** What the browser had buffered of it after the append. Absent until the browser accepts it. */
  range?: Range;
}

/**
 * Plays through the browser's own decoders, with Media Source Extensions. A browser can refuse a
 * segment for lack of memory, or evict it at any time, so the sink keeps each until it has played.
 */
export class MseSink implements MediaSink {
  readonly element = document.createElement("video");
  #source!: MediaSource;
  #buffer!: SourceBuffer;
  #initSegment!: ArrayBuffer;
  /** A video element can seek only to a position that is already buffered. */
  #pendingPosition?: number;
  #isPaused = false;
  #hasDecodedFrame = false;
  #hasStreamEnded = false;
  #segments: QueuedSegment[] = [];
  #nextStart = 0;

  static isSupported(): boolean {
    try {
      return findMimeType("video") !== undefined;
    } catch {
      return false;
    }
  }

  constructor(readonly maxLayerCount = MAX_LAYER_COUNT) {
    this.element.playsInline = true;
    this.element.preload = "auto";
    // Safari opens a ManagedMediaSource only if AirPlay is disabled.
    this.element.disableRemotePlayback = true;
    this.element.onloadeddata = () => {
      this.#hasDecodedFrame = true;
      this.#signalEnd();
    };
    this.element.ontimeupdate = () => this.#updateRate();
    // The operating system pauses and resumes too, such as for a phone call.
    this.element.onpause = this.element.onplay = () => {
      if (!this.element.error) this.#isPaused = this.element.paused && !this.element.ended;
    };
  }

  async openStream(initSegment: ArrayBuffer, mediaType: MediaType): Promise<void> {
    this.#hasDecodedFrame = this.#hasStreamEnded = false;
    this.#segments = [];
    this.#source = new MediaSourceClass!();
    this.element.src = URL.createObjectURL(this.#source);
    await waitForEvent(this.#source, "sourceopen");
    URL.revokeObjectURL(this.element.src);
    this.#source.duration = Infinity;
    this.#buffer = this.#source.addSourceBuffer(findMimeType(mediaType)!);
    this.#initSegment = initSegment;
    await this.#appendBytes(initSegment);
  }

  async seekTo(position: number): Promise<void> {
    this.#pendingPosition = position;
    this.#hasStreamEnded = false;
    this.#segments = [];
    this.#nextStart = position - (position % SEGMENT_SECONDS);
    await this.#removeBefore(Infinity);
    // Until it is reset, WebKitGTK's demuxer mistimes every segment before the first that it parsed.
    this.#buffer.abort();
    await this.#appendBytes(this.#initSegment);
  }

  async appendSegment(segment: ArrayBuffer, rate = 1, seconds = SEGMENT_SECONDS): Promise<void> {
    this.#segments = this.#segments.filter(({ end }) => end > this.#getPlayedEnd());
    const start = this.#nextStart;
    this.#nextStart += seconds;
    this.#segments.push({ bytes: segment, start, end: this.#nextStart, rate });
    await this.refillBuffer();
    if (this.#pendingPosition !== undefined) {
      // WebKitGTK can hang in a seek that arrives while it decodes its first frame.
      if (this.element.currentTime !== this.#pendingPosition) {
        this.element.currentTime = this.#pendingPosition;
      }
      this.#pendingPosition = undefined;
      this.setPaused(this.#isPaused);
    } else if (this.element.currentTime > BACK_BUFFER_SECONDS) {
      await this.#removeBefore(this.element.currentTime - BACK_BUFFER_SECONDS);
    }
  }

  needsRefill(): boolean {
    return this.#listMissingSegments().length > 0;
  }

  async refillBuffer(): Promise<void> {
    for (const segment of this.#listMissingSegments()) {
      if (!(await this.#tryAppendBytes(segment.bytes))) {
        const playedEnd = this.#getPlayedEnd();
        if (playedEnd > 0) await this.#removeBefore(playedEnd - RANGE_TOLERANCE_SECONDS);
        // Playback makes room, and the next call tries again.
        if (!(await this.#tryAppendBytes(segment.bytes))) return;
      }
      // Without a seek, the picture would go on only at the next key frame.
      if (segment.range && segment.start <= this.element.currentTime) this.element.currentTime += 0;
      const { start, end } = segment;
      const range = this.#listRanges().find((range) => range[1] > start && range[0] < end);
      segment.range = range ? [Math.max(start, range[0]), Math.min(end, range[1])] : [0, 0];
    }
    this.#signalEnd();
  }

  endStream(): void {
    this.#hasStreamEnded = true;
    this.#signalEnd();
  }

  getStatus(): SinkStatus {
    const video = this.element;
    return {
      position: this.#getPosition(),
      isPaused: this.#isPaused,
      isMuted: video.muted,
      hasEnded: video.ended && this.#pendingPosition === undefined,
      hasDecodeError: video.error !== null,
      resolution: Math.min(video.videoWidth, video.videoHeight),
    };
  }

  setPaused(isPaused: boolean): void {
    this.#isPaused = isPaused;
    if (isPaused) return this.element.pause();
    this.element.play().catch((error: DOMException) => {
      if (error.name !== "NotAllowedError") return;
      // The autoplay policy may still allow playback without sound.
      const wasMuted = this.element.muted;
      this.element.muted = true;
      this.setPaused(wasMuted);
    });
  }

  setMuted(isMuted: boolean): void {
    this.element.muted = isMuted;
  }

  close(): void {
    this.#segments = [];
    this.element.removeAttribute("src");
    this.element.load();
  }

  #getPosition(): number {
    return this.#pendingPosition ?? this.element.currentTime;
  }

  /** Returns the start of the segment that is playing. */
  #getPlayedEnd(): number {
    return this.#getPosition() - (this.#getPosition() % SEGMENT_SECONDS);
  }

  /** A media element preserves the pitch by default. */
  #updateRate(): void {
    const position = this.#getPosition();
    const rate = this.#segments.find(({ end }) => end > position)?.rate ?? 1;
    if (rate !== this.element.playbackRate) this.element.playbackRate = rate;
  }

  /** Unlike the SourceBuffer's, the element's ranges can be read after a decoding error. */
  #listRanges(): Range[] {
    const { buffered } = this.element;
    return Array.from({ length: buffered.length }, (_, index) => [
      buffered.start(index),
      buffered.end(index),
    ]);
  }

  #listMissingSegments(): QueuedSegment[] {
    const ranges = this.#listRanges();
    const evicted = this.#segments.find(({ range }) => {
      if (!range) return false;
      const start = Math.max(range[0], this.#getPosition()) + RANGE_TOLERANCE_SECONDS;
      const end = range[1] - RANGE_TOLERANCE_SECONDS;
      return start < end && !ranges.some((other) => other[0] <= start && other[1] >= end);
    });
    // A browser drops a slice unless it directly follows the earlier ones of its segment.
    const refillStart = evicted ? evicted.start - (evicted.start % SEGMENT_SECONDS) : Infinity;
    return this.#segments.filter(({ start, range }) => !range || start >= refillStart);
  }

  /** Chromium decodes the last few frames only once the stream has ended. An append reopens it. */
  #signalEnd(): void {
    // WebKitGTK crashes if the stream ends before it has decoded the first frame.
    if (!this.#hasStreamEnded || (IS_WEBKIT && !this.#hasDecodedFrame) || this.needsRefill())
      return;
    if (this.#source.readyState === "open" && !this.#buffer.updating) this.#source.endOfStream();
  }

  /** Resolves to false if the browser's buffer is full. */
  async #tryAppendBytes(bytes: ArrayBuffer): Promise<boolean> {
    try {
      await this.#appendBytes(bytes);
      return true;
    } catch (error) {
      if ((error as Error).name === "QuotaExceededError") return false;
      throw error;
    }
  }

  async #appendBytes(bytes: ArrayBuffer): Promise<void> {
    this.#buffer.appendBuffer(bytes);
    await waitForEvent(this.#buffer, "updateend");
  }

  async #removeBefore(position: number): Promise<void> {
    this.#buffer.remove(0, position);
    await waitForEvent(this.#buffer, "updateend");
  }
}
