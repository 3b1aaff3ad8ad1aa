import type { SegmentMessage, Subscription } from "../channel/messages";
import type { Rendition } from "../channel/segment_assembler";
import { joinBytes, SEGMENT_SECONDS, type ResolvedStream } from "../common/api";
import {
  copies,
  deleteCopies,
  findCopy,
  INIT_SEGMENT,
  readBody,
  saveCopy,
  type Copy,
} from "../copies/copy_store";
import { listSavedStreams, type SavedStream } from "../copies/saved_streams";

/** A subscription describes the copies of at most this many segments. */
const MAX_COPY_COUNT = 1800;
/** After a failed read, playback does without the store for this long. */
const READ_RETRY_DELAY_MS = 15_000;

/** One session's use of the store. */
export class StoredVideo {
  #retryAt = 0;
  /** The slices so far of the latest segment, and what identifies the one that can follow them. */
  #slices: Uint8Array[] = [];
  #nextSliceKey?: string;

  constructor(private readonly name: string) {}

  /** A segment that arrives in slices is stored if all of them have the same layers. */
  saveSegment(rendition: Rendition, header: SegmentMessage, body: ArrayBuffer): void {
    if (rendition.isSoundOnly) return;
    if (header.quarters) {
      const sliceKey = `${header.number} ${header.layers} `;
      const [first, end] = header.quarters;
      if (first === 0) this.#slices = [];
      else if (this.#nextSliceKey !== sliceKey + first) return;
      this.#nextSliceKey = sliceKey + end;
      this.#slices.push(new Uint8Array(body));
      if (!header.has_manifest) return;
      body = joinBytes(this.#slices.splice(0)).buffer;
    }
    // The viewer may have deleted the store since the previous segment.
    saveCopy(rendition.stream, INIT_SEGMENT, 1, rendition.initSegment);
    saveCopy(rendition.stream, header.number, header.layers, body);
  }

  /** Deletes one version, or all versions of an unversioned `name`. */
  deleteCopies(name: string): void {
    deleteCopies(({ stream }) => [stream.name, stream.versioned_name].includes(name));
  }

  /** Deletes the segments of one version from `segmentCount` on. */
  truncateCopies(versionedName: string, segmentCount: number): void {
    const isInVersion = ({ stream }: Copy) => stream.versioned_name === versionedName;
    const isKept = (copy: Copy) => isInVersion(copy) && copy.segment < segmentCount;
    deleteCopies(
      (copy) =>
        isInVersion(copy) &&
        (copy.segment === INIT_SEGMENT ? !copies.value.some(isKept) : !isKept(copy)),
    );
  }

  /** Returns 0 if `segment` cannot be played from the store. */
  getLayerCount({ stream, isSoundOnly }: Rendition, segment: number): number {
    return isSoundOnly || !this.#isUsable() ? 0 : (findCopy(stream, segment)?.layerCount ?? 0);
  }

  async readSegment(stream: ResolvedStream, segment: number): Promise<ArrayBuffer | undefined> {
    const copy = findCopy(stream, segment);
    const body = copy && (await readBody(copy));
    if (!body) this.#retryAt = performance.now() + READ_RETRY_DELAY_MS;
    return body;
  }

  /** Without `stream`, it describes the version that was last watched under this name. */
  describeCopies(stream: ResolvedStream | undefined, nextSegment: number): Subscription["copies"] {
    const id = (stream ?? this.#findSavedStream()?.stream)?.id;
    const first = Math.max(0, nextSegment);
    const layerCounts: number[] = [];
    for (const { stream, segment, layerCount } of copies.value) {
      if (stream.id === id && segment >= first && segment < first + MAX_COPY_COUNT)
        layerCounts[segment - first] = layerCount;
    }
    if (!id || layerCounts.length === 0 || !this.#isUsable()) return;
    return { id, first, layers: Array.from(layerCounts, (count) => count ?? 0).join("") };
  }

  /** Returns where the stored part begins, if the name is that of a card for a saved feed. */
  findSavedFeedStart(): number | undefined {
    const saved = this.#findSavedStream();
    return saved?.isFeed ? saved.startPosition : undefined;
  }

  /** Opens nothing if the name is known to mean `listedName`, and another version is stored. */
  async openSavedVideo(
    listedName?: string,
  ): Promise<{ rendition: Rendition; startPosition: number } | undefined> {
    const saved = this.#isUsable() ? this.#findSavedStream() : undefined;
    if (listedName && saved?.stream.versioned_name !== listedName) return;
    const initSegment = saved && (await this.readSegment(saved.stream, INIT_SEGMENT));
    if (!initSegment) return;
    const { stream, startPosition } = saved;
    return { rendition: { stream, isSoundOnly: false, initSegment }, startPosition };
  }

  /** Returns the start of the first stored segment of `stream` that starts after `position`. */
  findNextPosition(stream: ResolvedStream, position: number): number | undefined {
    const positions = copies.value
      .filter((copy) => copy.stream.id === stream.id && copy.segment !== INIT_SEGMENT)
      .map(({ segment }) => segment * SEGMENT_SECONDS)
      .filter((start) => start > position);
    return positions.length > 0 ? Math.min(...positions) : undefined;
  }

  #isUsable(): boolean {
    return performance.now() >= this.#retryAt;
  }

  #findSavedStream(): SavedStream | undefined {
    const { name } = this;
    return listSavedStreams(
      copies.value.filter(
        ({ stream }) =>
          stream.versioned_name === name || (stream.name === name && stream.kind !== "live"),
      ),
    )[0];
  }
}
