import { settings, updateSettings } from "../common/settings";
import type { Phase, SessionStatus } from "../playback/session";
import type { Playback } from "./use_session";

const MESSAGES: Partial<Record<Phase, string>> = {
  outage: "No signal right now. The video will come back by itself.",
  refused: "Too many people are watching here. The video will start by itself when there is room.",
  congested: "The network has no room for this video. It will start by itself when there is.",
  not_found: "Nothing is published under this name yet.",
  unavailable: "This video cannot be reached right now. It will start by itself when it can.",
  withdrawn: "This video has been withdrawn.",
  undecodable: "This video cannot be played on this device.",
};

function getMessage({
  phase,
  stream,
  isSoundOnly,
  isEndUnknown,
}: SessionStatus): string | undefined {
  if (phase === "ended" && isEndUnknown) {
    return "There may be more of this feed, but it cannot be reached right now.";
  }
  if (phase === "ended" && stream?.kind === "live") {
    return "This live feed has ended. Press play to watch it again.";
  }
  if (phase === "playing" && isSoundOnly) {
    if (settings.value.isSoundOnly) return "Sound only";
    return "Sound only. The picture will come back by itself when there is room.";
  }
  return MESSAGES[phase];
}

/** The messages and prompts that lie over the picture. */
export function Overlay({ playback }: { playback?: Playback }) {
  const status = playback?.status;
  const phase = status?.phase ?? "loading";
  const isSoundBlocked = phase === "playing" && status?.isMuted && !settings.value.isMuted;
  return (
    <>
      <div class="overlay" role="status">
        {(phase === "loading" || phase === "outage") && <i class="spinner" />}
        {status && getMessage(status)}
        {phase === "refused" && !status?.acceptsSoundOnly && (
          <button class="button primary" onClick={() => playback?.session.playSoundOnly()}>
            Play sound only
          </button>
        )}
      </div>
      {settings.value.areCaptionsOn && status?.caption && (
        <p class="subtitles" dir="auto">
          {status.caption}
        </p>
      )}
      {isSoundBlocked && (
        <button
          class="button primary sound-prompt"
          onClick={() => updateSettings({ isMuted: false })}
        >
          Tap for sound
        </button>
      )}
    </>
  );
}
