import { isLive, SEGMENT_SECONDS, toEndedStream, type ResolvedStream } from "../common/api";
import { formatTitle } from "../common/format";
import { INIT_SEGMENT, type Copy } from "./copy_store";

export interface SavedStream {
  /** A feed appears as a clip that ends at its last stored segment, under its versioned name. */
  stream: ResolvedStream;
  startPosition: number;
}

/** Returns the streams that can be played from `copies`, the most recently watched first. */
export function listSavedStreams(copies: Copy[]): SavedStream[] {
  const segmentCopies = copies.filter(({ segment }) => segment !== INIT_SEGMENT).reverse();
  return [...new Set(segmentCopies.map(({ stream }) => stream.id))].map((id) => {
    const streamCopies = segmentCopies.filter(({ stream }) => stream.id === id);
    const segments = streamCopies.map(({ segment }) => segment);
    let { stream } = streamCopies[0]!;
    if (isLive(stream))
      stream = toEndedStream({ ...stream, published_segment_count: Math.max(...segments) + 1 });
    if (stream.kind === "live")
      stream = { ...stream, kind: "clip", title: formatTitle(stream), name: stream.versioned_name };
    return { stream, startPosition: Math.min(...segments) * SEGMENT_SECONDS };
  });
}

/** Returns the start of the first segment of `stream` in `copies` that starts after `position`. */
export function findNextSavedPosition(
  copies: Copy[],
  stream: ResolvedStream,
  position: number,
): number | undefined {
  const positions = copies
    .filter((copy) => copy.stream.id === stream.id && copy.segment !== INIT_SEGMENT)
    .map(({ segment }) => segment * SEGMENT_SECONDS)
    .filter((start) => start > position);
  return positions.length > 0 ? Math.min(...positions) : undefined;
}
