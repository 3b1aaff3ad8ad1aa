import type { Channel, Subscriber } from "../channel/channel";
import type { EndMessage, SegmentMessage, Subscription } from "../channel/messages";
import { DEFAULT_SEGMENT, QUARTER_COUNT, VIEWER_STATES } from "../channel/player_policy";
import type { ReceivedSegment, Rendition } from "../channel/segment_assembler";
import {
  isLive,
  SEGMENT_SECONDS,
  toEndedStream,
  type ResolvedStream,
  type Stream,
} from "../common/api";
import { settings } from "../common/settings";
import { tappedCard } from "../common/tapped_card";
import type { SinkFactory, SinkStatus } from "./media_sink";
import { SINK_TIMEOUT_MS, SinkDriver } from "./sink_driver";
import { StoredVideo } from "./stored_video";

/** A stored video plays if the pole takes longer to send its first segment. */
const SAVED_OPEN_DELAY_MS = 1500;
/** The end of a live seek bar is this far behind the camera, unless the viewer is closer. */
const LIVE_DELAY_SECONDS = 6;
/** A picture that is frozen for this long is reported as an outage. */
const OUTAGE_THRESHOLD_MS = 3000;
const STALL_THRESHOLD_MS = 500;
/** A sink stops a few frames before the end of its buffer. */
const EMPTY_BUFFER_MS = 500;
const QUARTER_SECONDS = SEGMENT_SECONDS / QUARTER_COUNT;
const VERSION_PATTERN = /\/v=\d+$/;

export type Failure = "not_found" | "unavailable" | "withdrawn" | "undecodable";
/** The pole's own radio is full, or the backbone is. */
type Refusal = "refused" | "congested";
export type Phase = "loading" | "playing" | "paused" | "ended" | "outage" | Refusal | Failure;

export interface SessionStatus extends SinkStatus {
  phase: Phase;
  element?: HTMLElement;
  stream?: ResolvedStream;
  /** The last position to which the viewer can seek. */
  endPosition: number;
  isFollowingLive: boolean;
  /** The feed is published 3 s or more after its capture. */
  isFeedLate: boolean;
  /** The feed has restarted, and the viewer is still at a position in its previous version. */
  hasNewerVersion: boolean;
  /** Poles that are out of reach may store more of this version. */
  isEndUnknown: boolean;
  acceptsSoundOnly: boolean;
  isSoundOnly: boolean;
  layerCount: number;
  /** Undefined until the stream has had a caption. */
  caption?: string;
}

/** One viewer watching one name: it joins the channel, the sink, the store and the controls. */
export class Session implements Subscriber {
  readonly #sink: SinkDriver;
  readonly #stored: StoredVideo;
  /** The layer count of each buffered segment, by segment number. */
  readonly #layerCounts = new Map<number, number>();
  /** The playback rate of each of those segments. */
  readonly #rates = new Map<number, number>();
  readonly #openedAt = performance.now();
  #rendition?: Rendition;
  #failure?: Failure;
  /** The base layer of the next segment, if the policy has been told of one. */
  #fallback?: ArrayBuffer;
  /** It holds while the policy's isRefused() does. */
  #refusal: Refusal = "refused";
  /** The subscription names the version of `#rendition`, not whichever is the latest. */
  #isPinned = false;
  /** A link or a saved card names one version, which the session never leaves. */
  readonly #isVersionFixed: boolean;
  /** The version that the pole has given for the name, in place of the stored one. */
  #resolvedName?: string;
  /** The request only asks whether the version that has been played to its end is withdrawn. */
  #isCheckingVersion = false;
  /** The catalogue entry that led to the last such request. */
  #checkedEntry?: Stream;
  /** The version that ended before the pole had sent any of it. */
  #emptyVersionName?: string;
  #isFollowingLive = false;
  /** The viewer has asked for the live picture, so a feed that has ended is shown at its end. */
  #hasRequestedLive = false;
  /** The viewer has watched a running feed, as opposed to having opened a recording. */
  #hasPlayedLive = false;
  #hasPlayedParts?: true;
  /** No reachable pole stores the next segment, and none can tell where the version ends. */
  #isNextSegmentMissing = false;
  #acceptsSoundOnly = false;
  #prefersSoundOnly = settings.value.isSoundOnly;
  /** No pole has sent `#rendition`, so it describes the stored copies. */
  #isOpenedFromStore = false;
  /** The browser, not the viewer, has paused the video or frozen the page while it was hidden. */
  #isSuspended = false;
  /** The reading of performance.now() at which the live position was 0. */
  #liveOrigin = 0;
  #isFeedLate = false;
  #maxLayerCount = 0;
  #lastStatus?: SinkStatus;
  #polledAt = performance.now();
  #progressedAt = performance.now();
  #starvedAt = performance.now();

  constructor(
    private readonly name: string,
    private readonly channel: Channel,
    sinkFactories: SinkFactory[],
  ) {
    this.#isVersionFixed = VERSION_PATTERN.test(name);
    this.#stored = new StoredVideo(name);
    this.#sink = new SinkDriver(sinkFactories, () => this.#resumePlayback());
    channel.subscriber = this;
    this.#resumePlayback();
  }

  seekTo(position: number): void {
    const stream = this.#rendition?.stream;
    if (!stream || this.#failure) return;
    const endPosition = this.#getEndPosition();
    if (isLive(stream) && position > endPosition - SEGMENT_SECONDS)
      return this.#requestLive(!this.#sink.pollStatus().isPaused);
    this.#isFollowingLive = false;
    const startPosition = (stream.start_segment ?? 0) * SEGMENT_SECONDS;
    // The very end of a clip has no frame.
    this.#requestPosition(Math.max(startPosition, Math.min(position, endPosition - 0.1)));
  }

  returnToLive(): void {
    this.#sink.setPaused(false);
    this.#requestLive(true);
  }

  /** Returns false if a tap on the card of `stream`, which has this name, needs a new session. */
  isShowing(stream: Stream): boolean {
    const playingName = this.#rendition?.stream.versioned_name ?? stream.versioned_name;
    const isFollowingFeed = this.#isFollowingLive && this.#isRunningFeed();
    return !this.#failure && (playingName === stream.versioned_name || isFollowingFeed);
  }

  playSoundOnly(): void {
    this.#acceptsSoundOnly = true;
    this.channel.policy.onSubscriptionChanged();
    this.channel.runPolicy();
  }

  setSoundOnly(isSoundOnly: boolean): void {
    if (isSoundOnly === this.#prefersSoundOnly || this.channel.subscriber !== this) return;
    this.#prefersSoundOnly = isSoundOnly;
    if (this.#isFollowingLive && this.#isRunningFeed()) this.#requestLatest(true);
    else this.#resumePlayback();
  }

  setPaused(isPaused: boolean): void {
    if (!isPaused && this.#sink.pollStatus().hasEnded) this.seekTo(0);
    this.#sink.setPaused(isPaused);
  }

  setMuted(isMuted: boolean): void {
    this.#sink.setMuted(isMuted);
  }

  /** Call several times a second: the calls also tell the policy how playback is going. */
  pollStatus(): SessionStatus {
    if (this.#sink.pollStatus().hasDecodeError && !this.#failure) this.#sink.replaceSink();
    const status = this.#sink.pollStatus();
    const hasNewerVersion = this.#hasNewerVersion();
    const bufferedMs = this.#getBufferedMs(status.position);
    this.#trackProgress(status, bufferedMs);
    const phase = this.#failure ?? this.#getPhase(status, bufferedMs);
    if (!this.#failure) this.#updatePolicy(status, bufferedMs);
    const isExhausted = status.hasEnded || (phase === "outage" && this.#isNextSegmentMissing);
    if (isExhausted && !this.#failure) this.#followName(status.isPaused);
    if (this.#emptyVersionName) this.#leaveEmptyVersion();
    if (this.#isOpenedFromStore && !this.#failure)
      this.#tryLeaveStoredVersion(this.#findHeadName());
    if (phase === "outage" && this.#isOpenedFromStore) this.#skipUnsavedSegments(status.position);
    if (!this.#rendition && this.#shouldOpenFromStore()) void this.#openFromStore();
    return {
      ...status,
      phase,
      element: this.#sink.getElement(),
      stream: this.#rendition?.stream,
      endPosition: Math.max(this.#getEndPosition(), this.#isRunningFeed() ? status.position : 0),
      isFollowingLive: this.#isFollowingLive && this.#isRunningFeed(),
      isFeedLate: this.#isFeedLate,
      hasNewerVersion,
      isEndUnknown: this.#isNextSegmentMissing,
      acceptsSoundOnly: this.#acceptsSoundOnly,
      isSoundOnly: this.#rendition?.isSoundOnly ?? false,
      layerCount: this.#layerCounts.get(toSegment(status.position)) ?? 0,
      caption: this.#sink.captions.takeText(status.position),
    };
  }

  close(): void {
    this.#sink.close();
    if (this.channel.subscriber === this) this.channel.stopWatching();
  }

  getSubscription(): Subscription {
    const rendition = this.#isPinned ? this.#rendition : undefined;
    const nextSegment = this.channel.policy.getNextSegment();
    this.#maxLayerCount = this.#chooseMaxLayerCount();
    // The pole resolves the name of a stored video again, since it may have been republished.
    const record = this.#isOpenedFromStore ? undefined : rendition?.stream;
    return {
      name: record?.versioned_name ?? this.name,
      revision: record?.revision,
      segment_count: record?.segment_count ?? undefined,
      is_live: this.#isFollowingLive && (this.#hasPlayedLive || !rendition),
      has_played_live: (rendition && this.#hasPlayedLive) || undefined,
      max_layers: this.#maxLayerCount,
      received_layers:
        this.#layerCounts.get(nextSegment) ?? this.#layerCounts.get(nextSegment - 1) ?? 0,
      accepts_sound_only: this.#acceptsSoundOnly || undefined,
      is_sound_only: rendition?.isSoundOnly || undefined,
      prefers_sound_only: this.#prefersSoundOnly || undefined,
      accepts_thinned: true,
      accepts_fallback: true,
      has_played_parts: this.#hasPlayedParts,
      copies: this.#stored.describeCopies(rendition?.stream, nextSegment),
    };
  }

  hasCopy(segment: number): boolean {
    // A revocation can shorten a feed, so the store may hold segments beyond its end.
    if (!this.#isPinned || segment >= (this.#rendition!.stream.segment_count ?? Infinity))
      return false;
    return this.#stored.getLayerCount(this.#rendition!, segment) > 0;
  }

  loadCopy(segment: number): void {
    const layerCount = this.#stored.getLayerCount(this.#rendition!, segment);
    const body = layerCount === 0 ? this.#fallback : undefined;
    this.#addSegment(segment, layerCount || 1, false, performance.now(), body);
  }

  startPlayback(): void {
    this.#sink.releaseHold();
  }

  onSegment({ header, headerReceivedAt, body, rendition }: ReceivedSegment): void {
    if (header.is_fallback) {
      this.#fallback = body;
      return this.channel.policy.onFallback(header.number);
    }
    this.channel.policy.setRadioIdle(header.is_radio_idle ?? false);
    const next = rendition ?? this.#rendition;
    if (!next || this.#tryLeaveStoredVersion(next.stream.versioned_name)) return;
    if (rendition && !isLive(next.stream) && !next.stream.is_length_estimated)
      this.#stored.truncateCopies(next.stream.versioned_name, next.stream.segment_count!);
    if (header.is_jump && this.#tryKeepPausedPosition()) return;
    if (!body && this.#stored.getLayerCount(next, header.number) === 0)
      return this.channel.policy.onCopyMissing();
    const isSameVersion = next.stream.versioned_name === this.#rendition?.stream.versioned_name;
    const { policy } = this.channel;
    if (!isSameVersion) policy.onVersionChanged();
    const { number, live_ms: liveMs, max_delay_ms: maxDelayMs = 0 } = header;
    const now = performance.now();
    const quarter = header.quarters?.[0] ?? 0;
    if (
      body &&
      !policy.tryAcceptSegment(now, number, headerReceivedAt, liveMs, maxDelayMs, quarter)
    )
      return;
    this.#rendition = next;
    this.#hasPlayedLive ||= isLive(next.stream);
    const hasRequestedLive = this.#hasRequestedLive;
    this.#hasRequestedLive = false;
    if (hasRequestedLive && !isLive(next.stream)) return this.seekTo(next.stream.duration);
    if (rendition) this.#isOpenedFromStore = false;
    if (!isSameVersion || !this.#isPinned) this.#discardBuffer(header.number * SEGMENT_SECONDS);
    this.#isPinned = true;
    this.#failure = undefined;
    this.#liveOrigin = headerReceivedAt - header.live_ms;
    this.#isFeedLate = header.is_late ?? false;
    if (header.quarters) this.#hasPlayedParts = true;
    if (body && !header.is_thinned) this.#stored.saveSegment(next, header, body);
    const slowMs = header.live_ms > 0 ? policy.computeSlowStartTime(now - headerReceivedAt) : 0;
    const startTime = headerReceivedAt + header.hold_ms + slowMs;
    const playback = { ...header, offset_ms: Math.max(0, (header.offset_ms ?? 0) - slowMs) };
    // A pole of an older release sends the whole of a segment whose first parts have played.
    const isJump = header.is_jump || quarter !== policy.getNextQuarter();
    this.#addSegment(header.number, header.layers, isJump, startTime, body, playback);
  }

  onEnd({ name, segment_count: segmentCount, is_length_estimated: isEstimated }: EndMessage): void {
    if (this.#tryLeaveStoredVersion(name)) return;
    const rendition = this.#rendition;
    if (name && !isEstimated) {
      const savedStart = this.#stored.findSavedFeedStart() ?? -1;
      this.#stored.truncateCopies(name, segmentCount);
      const isSavedPartWithdrawn = toSegment(savedStart) >= segmentCount;
      if (isSavedPartWithdrawn && (!rendition || this.#isOpenedFromStore))
        return this.#failSession("withdrawn");
    }
    if (!rendition || !this.#isPinned) return this.#awaitOtherVersion(name);
    this.#isNextSegmentMissing = false;
    if (rendition.stream.segment_count !== segmentCount)
      this.#rendition = { ...rendition, stream: toEndedStream(rendition.stream, segmentCount) };
    const { position } = this.#sink.pollStatus();
    const hasExcessSegments = !isEstimated && this.#layerCounts.has(segmentCount);
    if (hasExcessSegments && toSegment(position) < segmentCount)
      return this.#requestPosition(position);
    if (this.#layerCounts.size === 0 || (!isEstimated && toSegment(position) >= segmentCount))
      this.#discardBuffer(this.#getEndPosition());
    this.#endPlayback();
  }

  onError(code: string, name = this.name): void {
    if (code !== "withdrawn" && VERSION_PATTERN.test(name) && this.#tryLeaveStoredVersion(name))
      return;
    if (code === "over_capacity" || code === "congestion") {
      this.#refusal = code === "congestion" ? "congested" : "refused";
      this.#failure = undefined;
      this.channel.policy.onRefusal();
    } else if (code === "withdrawn") {
      this.#stored.deleteCopies(name);
      if (this.#isCheckingVersion) this.#requestLatest(true);
      else this.#failSession("withdrawn");
    } else if (!this.#rendition) {
      // The subscription stays in force, and a later segment clears the failure.
      this.#failure = code === "not_found" ? "not_found" : "unavailable";
      this.channel.policy.onNameMissing();
    } else if (code === "not_ready" || code === "not_found") {
      this.#isNextSegmentMissing = true;
    }
  }

  /** A paused viewer gets the newest position, but does not stay live. */
  #requestLive(isPlaying: boolean): void {
    this.#hasRequestedLive = true;
    this.#requestLatest(isPlaying);
  }

  /** Lets the pole choose the position and, unless `name` has one, the version. */
  #requestLatest(isFollowingLive: boolean): void {
    // The pole would move a live viewer to the next version.
    this.#isFollowingLive = isFollowingLive && !this.#isVersionFixed;
    this.#isPinned = false;
    this.#discardBuffer(this.#getEndPosition());
    this.#startRequest(DEFAULT_SEGMENT);
  }

  #requestPosition(position: number): void {
    this.#hasRequestedLive = false;
    this.#isPinned = true;
    this.#discardBuffer(position);
    this.#startRequest(toSegment(position));
  }

  /** Requests the position again if the viewer has paused since the pole chose to leave it. */
  #tryKeepPausedPosition(): boolean {
    const { isPaused, position } = this.#sink.pollStatus();
    if (!isPaused || this.#isSuspended || this.#layerCounts.size === 0) return false;
    this.#isFollowingLive = false;
    this.#requestPosition(position);
    return true;
  }

  #startRequest(firstSegment: number): void {
    this.#isNextSegmentMissing = this.#isCheckingVersion = false;
    const now = (this.#progressedAt = performance.now());
    this.channel.policy.startWatching(now, firstSegment);
    this.channel.reporter.setSessionName(this.name);
    if (this.#sink.pollStatus().isPaused) this.channel.policy.updatePlayback(now, 0, true, false);
    this.channel.runPolicy();
  }

  /** Requests the media at the current position again. */
  #resumePlayback(): void {
    if (!this.#sink.hasSink()) this.#failSession("undecodable");
    else if (this.#isPinned) this.#requestPosition(this.#sink.pollStatus().position);
    else if (this.#rendition) this.#requestLatest(this.#isFollowingLive);
    else this.#openName();
  }

  /** A versioned name keeps its version, and a saved feed opens at its stored part. */
  #openName(): void {
    const savedStart = this.#stored.findSavedFeedStart();
    if (savedStart === undefined) return this.#requestLatest(true);
    this.#discardBuffer(savedStart);
    this.#startRequest(toSegment(savedStart));
  }

  #discardBuffer(position: number): void {
    this.#layerCounts.clear();
    this.#sink.seekTo(position, this.#rendition);
  }

  /** Without `body`, it plays the stored copy. */
  #addSegment(
    segment: number,
    layerCount: number,
    isJump: boolean,
    startTime: number,
    body?: ArrayBuffer,
    {
      offset_ms: offsetMs = 0,
      rate = 1,
      quarters: [firstQuarter, endQuarter] = [0, QUARTER_COUNT],
    }: Partial<SegmentMessage> = {},
  ): void {
    const { policy } = this.channel;
    const { position } = this.#sink.pollStatus();
    this.#isNextSegmentMissing = false;
    const isFirst = this.#layerCounts.size === 0;
    const start = segment * SEGMENT_SECONDS + offsetMs / 1000;
    if (isFirst || isJump)
      this.#discardBuffer(toSegment(position) === segment && !offsetMs ? position : start);
    const seconds = (endQuarter - firstQuarter) * QUARTER_SECONDS;
    const playMs = (1000 * seconds - offsetMs) / rate;
    policy.onSegment(performance.now(), segment, isJump, startTime, playMs, endQuarter);
    if ((isFirst || isJump) && VIEWER_STATES[policy.getState()] === "starting")
      this.#sink.holdPlayback();
    for (const key of this.#layerCounts.keys())
      if (key < toSegment(position)) this.#layerCounts.delete(key);
    this.#layerCounts.set(segment, layerCount);
    this.#rates.set(segment, rate);
    for (const key of this.#rates.keys()) if (!this.#layerCounts.has(key)) this.#rates.delete(key);
    this.#sink.appendSegment(body ?? this.#readCopy(segment), rate, seconds);
    if (policy.getNextSegment() === this.#rendition!.stream.segment_count) this.#endPlayback();
  }

  async #readCopy(segment: number): Promise<ArrayBuffer | undefined> {
    const body = await this.#stored.readSegment(this.#rendition!.stream, segment);
    if (!body && this.#layerCounts.has(segment) && !this.#failure) this.#resumePlayback();
    return body;
  }

  #endPlayback(): void {
    this.channel.policy.onEnd();
    this.#sink.endStream();
  }

  #failSession(failure: Failure): void {
    this.#failure = failure;
    this.close();
  }

  /** Shows that the name has nothing to play, until the catalogue lists another version. */
  #awaitOtherVersion(emptyVersionName?: string): void {
    if (this.#isVersionFixed || !emptyVersionName) return this.#failSession("not_found");
    this.#failure = "not_found";
    this.#emptyVersionName = emptyVersionName;
    this.channel.policy.stopWatching(performance.now());
    this.channel.runPolicy();
  }

  #leaveEmptyVersion(): void {
    const other = this.channel.catalog.value?.stages.streams.find(
      (stream) => stream.name === this.name && stream.versioned_name !== this.#emptyVersionName,
    );
    if (!other || other === this.#checkedEntry || this.channel.subscriber !== this) return;
    this.#checkedEntry = other;
    this.#failure = this.#emptyVersionName = undefined;
    this.#requestLatest(true);
  }

  #shouldOpenFromStore(): boolean {
    if (this.channel.subscriber !== this || this.#emptyVersionName) return false;
    const hasWaited = performance.now() - this.#openedAt >= SAVED_OPEN_DELAY_MS;
    const isUnavailable =
      !this.channel.isReachable.value ||
      this.#failure === "not_found" ||
      this.#failure === "unavailable";
    return hasWaited || isUnavailable || this.#stored.findSavedFeedStart() !== undefined;
  }

  async #openFromStore(): Promise<void> {
    const saved = await this.#stored.openSavedVideo(this.#findHeadName());
    if (!saved || this.#rendition || this.channel.subscriber !== this) return;
    this.#rendition = saved.rendition;
    this.#isOpenedFromStore = true;
    this.#failure = undefined;
    this.seekTo(saved.startPosition);
  }

  /** Opens the name again if the pole has resolved it to another version than the stored one. */
  #tryLeaveStoredVersion(versionedName?: string): boolean {
    if (!this.#isOpenedFromStore || !versionedName) return false;
    if (versionedName === this.#rendition!.stream.versioned_name) return false;
    this.#resolvedName = versionedName;
    this.#discardBuffer(0);
    this.#rendition = undefined;
    this.#isOpenedFromStore = false;
    this.#requestLatest(true);
    return true;
  }

  /** Returns the version that the pole, the catalogue or a tapped card has given for the name. */
  #findHeadName(): string | undefined {
    if (this.#resolvedName) return this.#resolvedName;
    const { stages, replays } = this.channel.catalog.value ?? {};
    return [...(stages?.streams ?? []), ...(replays?.streams ?? []), tappedCard.value].find(
      (stream) => stream?.name === this.name,
    )?.versioned_name;
  }

  /** A seek, an outage or a change of stage leaves a gap between the stored segments. */
  #skipUnsavedSegments(position: number): void {
    const nextPosition = this.#stored.findNextPosition(this.#rendition!.stream, position);
    if (nextPosition !== undefined) this.seekTo(nextPosition);
  }

  /** An ended or paused page is sent no records, so it learns of other versions from the catalogue. */
  #findOtherVersion(): Stream | undefined {
    const playing = this.#isPinned ? this.#rendition?.stream : undefined;
    if (!playing || this.#isVersionFixed) return;
    return this.channel.catalog.value?.stages.streams.find(
      (stream) => stream.name === playing.name && stream.versioned_name !== playing.versioned_name,
    );
  }

  #hasNewerVersion(): boolean {
    const otherName = this.#findOtherVersion()?.versioned_name;
    if (!otherName) return false;
    const playingName = this.#rendition!.stream.versioned_name;
    return otherName.localeCompare(playingName, "en", { numeric: true }) > 0;
  }

  /** Goes on with the feed that the name means now, once this version has nothing left to play. */
  #followName(isPaused: boolean): void {
    if (this.#hasNewerVersion()) return this.#requestLatest(!isPaused);
    const other = this.#findOtherVersion();
    if (!other || !isLive(other) || this.#isRunningFeed() || other === this.#checkedEntry) return;
    // A lower version is listed after a revocation, but also in a stale catalogue.
    this.#checkedEntry = other;
    this.#isFollowingLive = false;
    this.#discardBuffer(this.#getEndPosition());
    this.#startRequest(this.#rendition!.stream.segment_count!);
    this.#isCheckingVersion = true;
  }

  #trackProgress(status: SinkStatus, bufferedMs: number): void {
    const now = performance.now();
    const previous = this.#lastStatus;
    this.#lastStatus = status;
    if (now - this.#polledAt > OUTAGE_THRESHOLD_MS) {
      // The page was frozen, so the sink is not to blame for its lack of progress.
      this.#starvedAt = now;
      this.#isSuspended ||= status.position < this.#getEndPosition() - 2 * SEGMENT_SECONDS;
    }
    this.#polledAt = now;
    if (status.position !== previous?.position || status.isPaused || status.hasEnded)
      this.#progressedAt = now;
    if (bufferedMs < EMPTY_BUFFER_MS || document.hidden) this.#starvedAt = now;
    if (now - Math.max(this.#progressedAt, this.#starvedAt) > SINK_TIMEOUT_MS && !this.#failure)
      this.#sink.replaceSink();

    if (status.isPaused && !previous?.isPaused) {
      // The lock screen, a headset or a phone call can pause the sink too.
      this.#isSuspended = document.hidden && status.isMuted;
      if (!this.#isSuspended && this.#isFollowingLive) {
        this.#isFollowingLive = false;
        this.channel.policy.onSubscriptionChanged();
      }
    } else if (this.#isSuspended && !document.hidden) {
      this.#isSuspended = false;
      if (this.#isFollowingLive && this.#isRunningFeed()) this.returnToLive();
    }
  }

  #updatePolicy(status: SinkStatus, bufferedMs: number): void {
    const { policy } = this.channel;
    const now = performance.now();
    if (VIEWER_STATES[policy.getState()] === "idle") return;
    const isFrozen = bufferedMs < EMPTY_BUFFER_MS && now - this.#progressedAt > STALL_THRESHOLD_MS;
    if (status.hasEnded) policy.stopWatching(now);
    else policy.updatePlayback(now, bufferedMs, status.isPaused, isFrozen);
    if (this.#chooseMaxLayerCount() !== this.#maxLayerCount) {
      this.#maxLayerCount = this.#chooseMaxLayerCount();
      policy.onSubscriptionChanged();
    }
    this.channel.runPolicy();
  }

  #chooseMaxLayerCount(): number {
    return settings.value.isBatterySaverOn || this.#prefersSoundOnly || document.hidden
      ? 1
      : this.#sink.getMaxLayerCount();
  }

  #getBufferedMs(position: number): number {
    if (this.#layerCounts.size === 0) return 0;
    const { policy } = this.channel;
    const end =
      policy.getNextSegment() * SEGMENT_SECONDS + policy.getNextQuarter() * QUARTER_SECONDS;
    let seconds = end - position;
    for (const [segment, rate] of this.#rates) {
      const unplayed =
        Math.min((segment + 1) * SEGMENT_SECONDS, end) -
        Math.max(segment * SEGMENT_SECONDS, position);
      seconds += Math.max(0, unplayed) * (1 / rate - 1);
    }
    return 1000 * Math.max(0, seconds);
  }

  #getPhase(status: SinkStatus, bufferedMs: number): Phase {
    const frozenMs = performance.now() - this.#progressedAt;
    if (status.hasEnded) return "ended";
    if (status.isPaused) return "paused";
    if (bufferedMs > 0 && !this.#sink.isSeeking() && frozenMs <= STALL_THRESHOLD_MS)
      return "playing";
    if (this.channel.policy.isRefused() && this.channel.isReachable.value) return this.#refusal;
    return frozenMs > OUTAGE_THRESHOLD_MS ? "outage" : "loading";
  }

  #isRunningFeed(): boolean {
    return this.#rendition !== undefined && isLive(this.#rendition.stream);
  }

  #getEndPosition(): number {
    if (!this.#isRunningFeed()) return this.#rendition?.stream.duration ?? 0;
    return Math.max(0, (performance.now() - this.#liveOrigin) / 1000 - LIVE_DELAY_SECONDS);
  }
}

function toSegment(position: number): number {
  return Math.floor(position / SEGMENT_SECONDS);
}
