// The wire format of src/sharing/messages.hpp, as far as a phone uses it.
import { joinBytes } from "../common/api";
import { INIT_SEGMENT, type Copy } from "./copy_store";

const [OFFER, OFFER_REPLY, READ_REQUEST, CHUNK] = [0, 1, 2, 3];
const MAX_RANGE_COUNT = 64;

export interface SegmentKey {
  streamId: bigint;
  segment: number;
}

export interface ReadRequest extends SegmentKey {
  uploadId: number;
  chunkSize: number;
  chunkIndices: number[];
}

/** Encodes big-endian integers, each given with its size in bytes. */
function encodeIntegers(...fields: [value: number | bigint, size: number][]): Uint8Array {
  return Uint8Array.from(
    fields.flatMap(([value, size]) =>
      Array.from({ length: size }, (_, index) =>
        Number((BigInt(value) >> BigInt(8 * (size - 1 - index))) & 0xffn),
      ),
    ),
  );
}

/** Returns the name of `copy` in the mesh, where a cut's segments belong to its source. */
export function getSegmentKey({ stream: { id, cut }, segment }: Copy): SegmentKey {
  return cut && segment !== INIT_SEGMENT
    ? { streamId: BigInt(`0x${cut.source}`), segment: cut.first_segment + segment }
    : { streamId: BigInt(`0x${id}`), segment };
}

/** Lists the newest of `copies`, which are ordered from the oldest. */
export function encodeOffer(copies: Copy[]): Uint8Array {
  const ranges: (SegmentKey & { count: number; layerCount: number })[] = [];
  for (const copy of copies) {
    const key = getSegmentKey(copy);
    const last = ranges.at(-1);
    if (
      last?.streamId === key.streamId &&
      last.segment + last.count === key.segment &&
      last.layerCount === copy.layerCount
    )
      last.count++;
    else ranges.push({ ...key, count: 1, layerCount: copy.layerCount });
  }
  const encoded = ranges
    .slice(-MAX_RANGE_COUNT)
    .map(({ streamId, segment, count, layerCount }) =>
      encodeIntegers([streamId, 8], [segment, 4], [count, 2], [layerCount, 1]),
    );
  return joinBytes([Uint8Array.of(OFFER, encoded.length), ...encoded.reverse()]);
}

/** An empty `body` tells the pole that there is no such copy. */
export function encodeChunks(
  { uploadId, chunkSize, chunkIndices }: ReadRequest,
  body: Uint8Array,
): Uint8Array[] {
  return chunkIndices
    .filter((index) => index === 0 || index * chunkSize < body.length)
    .map((index) =>
      joinBytes([
        encodeIntegers([CHUNK, 1], [uploadId, 2], [body.length, 4], [index, 2]),
        body.subarray(index * chunkSize, (index + 1) * chunkSize),
      ]),
    );
}

export function decodePoleMessage(message: Uint8Array): {
  nextOfferDelayMs?: number;
  read?: ReadRequest;
} {
  const view = new DataView(message.buffer, message.byteOffset, message.length);
  if (view.getUint8(0) === OFFER_REPLY) return { nextOfferDelayMs: 1000 * view.getUint16(1) };
  if (view.getUint8(0) !== READ_REQUEST) return {};
  return {
    read: {
      uploadId: view.getUint16(1),
      streamId: view.getBigUint64(3),
      segment: view.getUint32(11),
      chunkSize: view.getUint16(16),
      chunkIndices: Array.from({ length: view.getUint8(18) }, (_, index) =>
        view.getUint16(19 + 2 * index),
      ),
    },
  };
}
