/** "video" includes the sound, and "picture" has none. */
export type MediaType = "video" | "audio" | "picture";

/**
 * Decodes and presents fMP4 segments. Positions are seconds on the timeline of the stream. Calls of
 * the asynchronous methods must not overlap.
 */
export interface MediaSink {
  readonly element: HTMLElement;
  /** The most layers that this sink can decode in real time. */
  readonly maxLayerCount: number;
  /** Starts a new timeline. */
  openStream(initSegment: ArrayBuffer, mediaType: MediaType): Promise<void>;
  /** Discards all media. The next appended segment contains `position`. */
  seekTo(position: number): Promise<void>;
  /**
   * It plays at `rate`, with its pitch preserved. With fewer `seconds` than a segment has, it is a
   * slice, and only a segment's first one has a key frame. Rejects if the media cannot be decoded.
   */
  appendSegment(segment: ArrayBuffer, rate?: number, seconds?: number): Promise<void>;
  /** Returns true if the decoder lacks appended media that has yet to play. */
  needsRefill?(): boolean;
  /** Gives the decoder as much of that media as it takes. */
  refillBuffer?(): Promise<void>;
  endStream(): void;
  getStatus(): SinkStatus;
  setPaused(isPaused: boolean): void;
  setMuted(isMuted: boolean): void;
  close(): void;
}

/** Throws if the browser denies a facility that the sink needs. */
export type SinkFactory = () => MediaSink;

export interface SinkStatus {
  position: number;
  isPaused: boolean;
  /** Also true while the browser's autoplay policy blocks the sound. */
  isMuted: boolean;
  hasEnded: boolean;
  hasDecodeError: boolean;
  /** The shorter side of the picture in pixels; 0 before the first frame. */
  resolution: number;
}
