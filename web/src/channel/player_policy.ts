// The page's view of src/player/player_policy.hpp, which documents each function. Times are
// readings of performance.now().
import instantiatePolicy from "./policy_bindings.cpp";

export const DEFAULT_SEGMENT = -1;
export const QUARTER_COUNT = 4;
/** In the order of the C++ enumerators. */
export const VIEWER_STATES = ["idle", "starting", "playing", "stalled", "paused"] as const;
export const ACTIONS = [
  "none",
  "open_connection",
  "cancel_connection",
  "close_connection",
  "send_status",
  "send_subscription",
  "start_playback",
  "load_copy",
  "send_probe",
] as const;

export interface PlayerPolicy {
  startWatching(now: number, firstSegment: number): void;
  stopWatching(now: number): void;
  onSubscriptionChanged(): void;
  updatePlayback(now: number, bufferedMs: number, isPaused: boolean, isFrozen: boolean): void;
  onConnectionOpened(now: number): void;
  onConnectionClosed(): void;
  onAttemptFailed(): void;
  onProbeAnswered(): void;
  onMessage(now: number): void;
  onPart(now: number): void;
  tryAcceptSegment(
    now: number,
    segment: number,
    headerReceivedAt: number,
    liveMs: number,
    maxDelayMs: number,
    firstQuarter: number,
  ): 0 | 1;
  computeSlowStartTime(transferMs: number): number;
  onVersionChanged(): void;
  onSegment(
    now: number,
    segment: number,
    isJump: boolean,
    startTime: number,
    playMs: number,
    endQuarter: number,
  ): void;
  onFallback(segment: number): void;
  setRadioIdle(isIdle: boolean): void;
  onCopyMissing(): void;
  onRefusal(): void;
  onNameMissing(): void;
  onEnd(): void;
  /** Returns an index into ACTIONS. */
  pollAction(now: number, hasNextCopy: boolean): number;
  getTimeout(): number;
  isRefused(): 0 | 1;
  /** Returns an index into VIEWER_STATES. */
  getState(): number;
  getRequestId(): number;
  getNextSegment(): number;
  getNextQuarter(): number;
  getBufferedTime(now: number): number;
  getWaitedTime(now: number): number;
  getSilenceTime(): number;
  // See src/player/session_meter.hpp.
  getSessionNumber(): number;
  takeEndedNumber(): number;
  getOutcomeElement(sessionNumber: number, now: number, index: number): number;
}

export function createPlayerPolicy(): PlayerPolicy {
  return instantiatePolicy() as PlayerPolicy;
}
