import { demuxFragment } from "./mp4_demuxer";

const PACKETS_PER_SECOND = 50;
const PACKETS_PER_SEGMENT = 100;
const CAPTION_MARKER = 0xf0;

/** Returns the text in the padding of an Opus packet; see src/media/format/captions.hpp. */
function readCaption(packet: Uint8Array): string | undefined {
  if ((packet[0]! & 3) !== 3) return;
  let [paddingSize, index] = [0, 2];
  for (; packet[index] === 255; index++) paddingSize += 254;
  const padding = packet.subarray(packet.length - paddingSize - packet[index]!);
  if (padding[0] === CAPTION_MARKER) return new TextDecoder().decode(padding.subarray(1));
}

/** The captions of the buffered segments. */
export class CaptionTrack {
  /** By the index of the packet in the stream. */
  readonly #texts = new Map<number, string>();
  #hasCaptions = false;

  addFragment(fragment: ArrayBuffer): void {
    const track = demuxFragment(fragment).pop();
    if (!track) return;
    const { decodeTime, sampleDuration, samples } = track;
    samples.forEach((packet, index) => {
      const text = readCaption(new Uint8Array(packet));
      if (text === undefined) return;
      this.#hasCaptions = true;
      this.#texts.set(decodeTime / sampleDuration + index, text);
    });
  }

  clear(): void {
    this.#texts.clear();
  }

  /** Returns undefined until the stream has had a caption. It forgets earlier segments. */
  takeText(position: number): string | undefined {
    const packetIndex = Math.floor(position * PACKETS_PER_SECOND);
    let current = this.#hasCaptions ? "" : undefined;
    for (const [index, text] of this.#texts) {
      if (index < packetIndex - (packetIndex % PACKETS_PER_SEGMENT)) this.#texts.delete(index);
      else if (index <= packetIndex) current = text;
    }
    return current;
  }
}
