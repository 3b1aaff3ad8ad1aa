import { MAX_LAYER_COUNT } from "../common/api";
import { waitForEvent } from "../common/async";
import type { MediaSink, MediaType, SinkStatus } from "./media_sink";

const BACK_BUFFER_SECONDS = 10;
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

/** Plays through the browser's own decoders, with Media Source Extensions. */
export class MseSink implements MediaSink {
  readonly element = document.createElement("video");
  #source!: MediaSource;
  #buffer!: SourceBuffer;
  #initSegment!: ArrayBuffer;
  /** A video element can seek only to a position that is already buffered. */
  #pendingPosition?: number;
  #isPaused = false;
  #hasDecodedFrame = false;
  #isEndPending = false;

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
      if (this.#isEndPending) this.endStream();
    };
    // The operating system pauses and resumes too, such as for a phone call.
    this.element.onpause = this.element.onplay = () => {
      if (!this.element.error) this.#isPaused = this.element.paused && !this.element.ended;
    };
  }

  async openStream(initSegment: ArrayBuffer, mediaType: MediaType): Promise<void> {
    this.#hasDecodedFrame = this.#isEndPending = false;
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
    this.#isEndPending = false;
    await this.#removeBefore(Infinity);
    // Until it is reset, WebKitGTK's demuxer mistimes every segment before the first that it parsed.
    this.#buffer.abort();
    await this.#appendBytes(this.#initSegment);
  }

  async appendSegment(segment: ArrayBuffer): Promise<void> {
    await this.#appendBytes(segment);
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

  endStream(): void {
    // WebKitGTK crashes if the stream ends before it has decoded the first frame. Chromium decodes
    // the last few frames only once the stream has ended.
    if (IS_WEBKIT && !this.#hasDecodedFrame) {
      this.#isEndPending = true;
    } else if (this.#source.readyState === "open" && !this.#buffer.updating) {
      this.#source.endOfStream();
    }
  }

  getStatus(): SinkStatus {
    const video = this.element;
    return {
      position: this.#pendingPosition ?? video.currentTime,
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
    this.element.removeAttribute("src");
    this.element.load();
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
