import { joinBytes, type ResolvedStream } from "../common/api";
import { INIT_SEGMENT_TYPE, type SegmentMessage, type StreamMessage } from "./messages";

/** One version of a stream in one media type. */
export interface Rendition {
  stream: ResolvedStream;
  isSoundOnly: boolean;
  initSegment: ArrayBuffer;
}

export interface ReceivedSegment {
  header: SegmentMessage;
  headerReceivedAt: number;
  /** Absent if the page is to play its stored copy. */
  body?: ArrayBuffer;
  /** Present if this is the first segment of a rendition or of a revision of its record. */
  rendition?: Rendition;
}

/**
 * Joins the messages of one connection into segments. A rendition takes effect only with its first
 * segment, so a connection that breaks between the two changes nothing.
 */
export class SegmentAssembler {
  #streamMessage?: StreamMessage;
  #rendition?: Rendition;
  #segment?: ReceivedSegment;
  #parts: Uint8Array[] = [];

  constructor(private readonly onSegment: (segment: ReceivedSegment) => void) {}

  hasPartialSegment(): boolean {
    return (this.#segment?.header.size ?? 0) > 0;
  }

  addHeader(header: StreamMessage | SegmentMessage): void {
    if (header.type === "stream") {
      this.#streamMessage = header;
      return;
    }
    const rendition = header.request === this.#streamMessage?.request ? this.#rendition : undefined;
    this.#segment = { header, headerReceivedAt: performance.now(), rendition };
    this.#rendition = undefined;
    this.#parts = [];
    if (header.size === 0) this.onSegment(this.#segment);
  }

  addBytes(type: number, bytes: Uint8Array): void {
    if (type === INIT_SEGMENT_TYPE && this.#streamMessage) {
      const { stream, is_sound_only: isSoundOnly } = this.#streamMessage;
      this.#rendition = { stream, isSoundOnly, initSegment: bytes.slice().buffer };
    } else if (this.#segment) {
      this.#parts.push(bytes);
      const size = this.#parts.reduce((sum, part) => sum + part.length, 0);
      if (size < this.#segment.header.size) return;
      const segment = { ...this.#segment, body: joinBytes(this.#parts.splice(0)).buffer };
      this.#segment = undefined;
      this.onSegment(segment);
    }
  }
}
