import {
  fetchJson,
  hasErrorCode,
  isLive,
  SEGMENT_SECONDS,
  toEndedStream,
  type ResolvedStream,
  type RunningFeed,
} from "../common/api";
import { sleep } from "../common/async";
import { copies, deleteCopies, listCopies } from "../copies/copy_store";
import { findNextSavedPosition, listSavedStreams } from "../copies/saved_streams";
import type { MediaSink, SinkStatus } from "./media_sink";
import { SegmentLoader } from "./segment_loader";

const RESOLVE_INTERVAL_MS = 2000;
/** A stored video plays if the pole takes longer to name its latest version. */
const SAVED_RESOLVE_TIMEOUT_MS = 1500;
/** While a live viewer gets segments this often, the name is not resolved again. */
const LIVE_POSITION_LIFETIME_MS = 3500;
/** With less delay, the buffer would be too short ever to wait for enhancement layers. */
const MIN_LIVE_DELAY_SECONDS = 4.7;
/** A live viewer who falls this far behind, as in an outage, skips forward. */
const MAX_LIVE_DELAY_SECONDS = 7.9;
/** A picture that is frozen for this long is reported as an outage. */
const OUTAGE_THRESHOLD_MS = 3000;
const STALL_THRESHOLD_MS = 500;

export type Failure = "not_found" | "withdrawn" | "undecodable";
export type Phase = "loading" | "playing" | "paused" | "ended" | "outage" | "refused" | Failure;

export interface SessionStatus extends SinkStatus {
  phase: Phase;
  stream?: ResolvedStream;
  /** The last position to which the viewer can seek. */
  endPosition: number;
  isFollowingLive: boolean;
  /** The feed has restarted, and the viewer is still at a position in its previous version. */
  hasNewerVersion: boolean;
  isSoundOnly: boolean;
  layerCount: number;
}

/** One viewer watching one name. It follows a live name to each new version. */
export class Session {
  readonly #loader: SegmentLoader;
  readonly #lifetime = new AbortController();
  #stream?: ResolvedStream;
  #newerVersion?: ResolvedStream;
  #failure?: Failure;
  #isFollowingLive = true;
  /** No pole resolved the name, so `#stream` describes the stored copies. */
  #isOpenedFromStore = false;
  #livePositionExpiresAt = 0;
  #streamUpdatedAt = 0;
  #lastPosition = 0;
  #progressedAt = performance.now();

  constructor(
    private readonly name: string,
    readonly sink: MediaSink,
  ) {
    this.#loader = new SegmentLoader(sink, {
      getStream: () => this.#stream!,
      onLivePosition: (livePosition) => this.#updateLivePosition(livePosition),
      onFailure: (error) =>
        hasErrorCode(error, "withdrawn")
          ? void this.#skipExpiredSegments()
          : this.#failSession("undecodable"),
    });
    void this.#followName(name);
  }

  seekTo(position: number): void {
    if (!this.#stream || this.#failure) return;
    const endPosition = this.#getEndPosition();
    this.#isFollowingLive = isLive(this.#stream) && position > endPosition - SEGMENT_SECONDS;
    const startPosition = (this.#stream.start_segment ?? 0) * SEGMENT_SECONDS;
    // The very end of a clip has no frame.
    const clampedPosition = Math.max(startPosition, Math.min(position, endPosition - 0.1));
    this.#loader.loadFrom(this.#isFollowingLive ? endPosition : clampedPosition);
  }

  returnToLive(): void {
    this.#openNewerVersion();
    this.seekTo(Infinity);
    this.sink.setPaused(false);
  }

  playSoundOnly(): void {
    this.#loader.selectSoundOnly();
    this.#progressedAt = performance.now();
    this.seekTo(this.#isFollowingLive ? Infinity : this.sink.getStatus().position);
  }

  setPaused(isPaused: boolean): void {
    if (!isPaused && this.sink.getStatus().hasEnded) this.seekTo(0);
    this.sink.setPaused(isPaused);
  }

  /** Call several times a second: the calls also detect a frozen picture. */
  pollStatus(): SessionStatus {
    const status = this.sink.getStatus();
    if (status.hasDecodeError) this.#failSession("undecodable");
    // The lock screen, a headset or a phone call can pause the sink too.
    if (status.isPaused) this.#isFollowingLive = false;
    if (status.hasEnded && this.#openNewerVersion()) this.seekTo(0);
    if (status.position !== this.#lastPosition || status.isPaused || status.hasEnded) {
      this.#lastPosition = status.position;
      this.#progressedAt = performance.now();
    }
    const layerCount = this.#loader.getLayerCount(status.position);
    const phase = this.#failure ?? this.#getPhase(status, layerCount !== undefined);
    if (phase === "outage" && this.#isOpenedFromStore) this.#skipUnsavedSegments(status.position);
    return {
      ...status,
      phase,
      stream: this.#stream,
      endPosition: this.#getEndPosition(),
      isFollowingLive: this.#isFollowingLive,
      hasNewerVersion: this.#newerVersion !== undefined,
      isSoundOnly: this.#loader.isSoundOnly(),
      layerCount: layerCount ?? 0,
    };
  }

  close(): void {
    this.#lifetime.abort();
    this.#loader.stopLoading();
    this.sink.close();
  }

  /** The gateway reports an expired segment as withdrawn, although later ones may still play. */
  async #skipExpiredSegments(): Promise<void> {
    const { signal } = this.#lifetime;
    const url = `/api/streams${this.#stream!.versioned_name}`;
    const stream = await fetchJson<ResolvedStream>(url, { signal }).catch(() => undefined);
    if (signal.aborted) return;
    if (
      !stream?.start_segment ||
      stream.start_segment * SEGMENT_SECONDS <= this.sink.getStatus().position
    )
      return this.#failSession("withdrawn");
    this.#updateStream(stream);
    this.seekTo(0);
  }

  /** A seek, an outage or a change of stage leaves a gap between the stored segments. */
  #skipUnsavedSegments(position: number): void {
    const nextPosition = findNextSavedPosition(copies.value, this.#stream!, position);
    if (nextPosition === undefined) return;
    this.#progressedAt = performance.now();
    this.seekTo(nextPosition);
  }

  #failSession(failure: Failure): void {
    this.#failure = failure;
    if (failure === "withdrawn")
      deleteCopies(({ stream }) => [stream.name, stream.versioned_name].includes(this.name));
    this.close();
  }

  #getPhase(status: SinkStatus, isBuffered: boolean): Phase {
    const frozenMs = performance.now() - this.#progressedAt;
    if (status.hasEnded) return "ended";
    if (status.isPaused) return "paused";
    if (isBuffered && frozenMs <= STALL_THRESHOLD_MS) return "playing";
    if (this.#loader.isRefused()) return "refused";
    if (frozenMs > OUTAGE_THRESHOLD_MS) return "outage";
    return "loading";
  }

  #getEndPosition(): number {
    if (!this.#stream) return 0;
    if (!isLive(this.#stream)) return this.#stream.duration;
    const segment = Math.min(
      Math.floor((this.#stream.live_position - MIN_LIVE_DELAY_SECONDS) / SEGMENT_SECONDS),
      this.#stream.published_segment_count - 1,
    );
    return Math.max(0, segment * SEGMENT_SECONDS);
  }

  /** Resolves a clip once, so that it keeps its version, and a live name repeatedly. */
  async #followName(name: string): Promise<void> {
    const { signal } = this.#lifetime;
    while (!signal.aborted && this.#stream?.kind !== "clip") {
      const isIdle = document.hidden && this.sink.getStatus().isPaused;
      const now = performance.now();
      if (this.#stream && this.#loader.isRefused()) {
        // A full pole has no airtime for polls.
        const elapsedSeconds = (now - this.#streamUpdatedAt) / 1000;
        if (isLive(this.#stream))
          this.#updateLivePosition(this.#stream.live_position + elapsedSeconds);
      } else if (!isIdle && now >= this.#livePositionExpiresAt) {
        await this.#resolveName(name, signal);
      }
      await sleep(RESOLVE_INTERVAL_MS);
    }
  }

  async #resolveName(name: string, signal: AbortSignal): Promise<void> {
    const saved = this.#stream
      ? undefined
      : listSavedStreams(await listCopies()).find(({ stream }) => stream.name === name);
    try {
      const timeouts = saved && { totalMs: SAVED_RESOLVE_TIMEOUT_MS };
      this.#updateStream(await fetchJson(`/api/streams${name}`, { signal }, timeouts));
    } catch (error) {
      if (hasErrorCode(error, "withdrawn")) {
        this.#failSession("withdrawn");
      } else if (saved && !signal.aborted) {
        this.#stream = saved.stream;
        this.#isOpenedFromStore = true;
        this.seekTo(saved.startPosition);
      } else if (hasErrorCode(error, "not_found", "invalid_input") && !this.#stream) {
        this.#failure = "not_found";
      }
    }
  }

  #updateLivePosition(livePosition: number): void {
    if (!this.#isFollowingLive || livePosition === 0) return;
    this.#livePositionExpiresAt = performance.now() + LIVE_POSITION_LIFETIME_MS;
    const feed: RunningFeed = {
      ...this.#stream!,
      live_position: livePosition,
      published_segment_count: Math.floor(livePosition / SEGMENT_SECONDS),
    };
    this.#updateStream(feed);
  }

  /** Returns false if there is no newer version. */
  #openNewerVersion(): boolean {
    if (!this.#newerVersion) return false;
    this.#stream = this.#newerVersion;
    this.#newerVersion = undefined;
    return true;
  }

  #updateStream(stream: ResolvedStream): void {
    this.#failure = undefined;
    this.#streamUpdatedAt = performance.now();
    if (stream.versioned_name !== this.#stream?.versioned_name) return this.#addVersion(stream);
    const hasFeedEnded = stream.segment_count !== this.#stream.segment_count;
    this.#stream = stream;
    const { position } = this.sink.getStatus();
    if (hasFeedEnded) {
      // The pending request is for a segment that will never exist.
      this.seekTo(position);
    } else if (
      this.#isFollowingLive &&
      isLive(stream) &&
      stream.live_position - position > MAX_LIVE_DELAY_SECONDS &&
      this.#getEndPosition() > position
    ) {
      this.seekTo(Infinity);
    }
  }

  #addVersion(stream: ResolvedStream): void {
    if (isLive(stream) && stream.live_position < MIN_LIVE_DELAY_SECONDS) return;
    this.#newerVersion = stream;
    if (!this.#stream || this.#isFollowingLive || this.sink.getStatus().hasEnded) {
      this.#openNewerVersion();
      this.seekTo(isLive(stream) ? Infinity : 0);
    } else if (isLive(this.#stream)) {
      // A camera that lost power has published no final record.
      this.#updateStream(toEndedStream(this.#stream));
    }
  }
}
