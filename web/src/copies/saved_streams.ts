import { isLive, SEGMENT_SECONDS, toEndedStream, type ResolvedStream } from "../common/api";
import { formatTitle } from "../common/format";
import { INIT_SEGMENT, type Copy } from "./copy_store";

export interface SavedStream {
  /** It has its versioned name, and a feed appears as a clip that ends at its last stored segment. */
  stream: ResolvedStream;
  isFeed: boolean;
  startPosition: number;
  storedSeconds: number;
}

/** Returns the streams that can be played from `copies`, the most recently watched first. */
export function listSavedStreams(copies: Copy[]): SavedStream[] {
  const playableIds = new Set(
    copies.filter(({ segment }) => segment === INIT_SEGMENT).map(({ stream }) => stream.id),
  );
  const segmentCopies = copies
    .filter(({ segment, stream }) => segment !== INIT_SEGMENT && playableIds.has(stream.id))
    .reverse();
  return [...new Set(segmentCopies.map(({ stream }) => stream.id))].map((id) => {
    const streamCopies = segmentCopies.filter(({ stream }) => stream.id === id);
    const segments = streamCopies.map(({ segment }) => segment);
    let { stream } = streamCopies[0]!;
    if (isLive(stream)) stream = toEndedStream(stream, Math.max(...segments) + 1);
    const isFeed = stream.kind === "live";
    stream = { ...stream, kind: "clip", title: formatTitle(stream), name: stream.versioned_name };
    const storedSeconds = segments.reduce(
      (sum, segment) =>
        sum + Math.min(SEGMENT_SECONDS, stream.duration - segment * SEGMENT_SECONDS),
      0,
    );
    return {
      stream,
      isFeed,
      startPosition: Math.min(...segments) * SEGMENT_SECONDS,
      storedSeconds,
    };
  });
}
