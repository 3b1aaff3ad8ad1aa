import { useState } from "preact/hooks";
import { isLive } from "../common/api";
import { formatDuration } from "../common/format";
import { updateSettings } from "../common/settings";
import { IconButton } from "./icon_button";
import { SeekBar } from "./seek_bar";
import type { Playback } from "./use_session";

const REWIND_SECONDS = 10;

function PositionLabel({ session, status, dragPosition }: Playback & { dragPosition?: number }) {
  const { stream, endPosition } = status;
  const position = dragPosition ?? status.position;
  if (!stream) return null;
  const isLiveStream = isLive(stream);
  const time =
    isLiveStream && !status.hasNewerVersion
      ? `−${formatDuration(endPosition - position)}`
      : formatDuration(position);
  if (!isLiveStream && !status.hasNewerVersion) {
    return (
      <span>
        {time} / {formatDuration(endPosition)}
      </span>
    );
  }
  if (dragPosition !== undefined) return <span>{time}</span>;
  if (status.isFollowingLive) {
    if (status.phase !== "playing") return null;
    if (status.isFeedLate) return <span class="badge">DELAYED</span>;
    return <span class="badge live">LIVE</span>;
  }
  return (
    <button class="button" aria-label="Return to live" onClick={() => session.returnToLive()}>
      {time} · Go live
    </button>
  );
}

/** Screen readers pronounce "1:20" as a time of day. */
function formatSpokenDuration(seconds: number): string {
  const total = Math.max(0, Math.round(seconds));
  const counts = {
    hour: Math.floor(total / 3600),
    minute: Math.floor(total / 60) % 60,
    second: total % 60,
  };
  const parts = Object.entries(counts).filter(([, count]) => count > 0);
  return (
    parts.map(([unit, count]) => `${count} ${unit}${count > 1 ? "s" : ""}`).join(" ") || "0 seconds"
  );
}

function describePosition(status: Playback["status"]) {
  const { stream, position, endPosition, isFollowingLive, isFeedLate } = status;
  if (isFollowingLive) return isFeedLate ? "Delayed" : "Live";
  return stream && isLive(stream)
    ? `${formatSpokenDuration(endPosition - position)} behind live`
    : `${formatSpokenDuration(position)} of ${formatSpokenDuration(endPosition)}`;
}

export function Controls(props: Playback & { onToggleFullscreen: () => void }) {
  const { session, status } = props;
  const [dragPosition, setDragPosition] = useState<number>();
  const isStopped = status.isPaused || status.hasEnded;
  return (
    <div class="controls">
      <SeekBar
        position={dragPosition ?? (status.isFollowingLive ? status.endPosition : status.position)}
        endPosition={status.endPosition}
        valueText={describePosition(status)}
        onDrag={setDragPosition}
        onSeek={(position) => session.seekTo(position)}
      />
      <IconButton
        icon={isStopped ? "play" : "pause"}
        label={isStopped ? "Play" : "Pause"}
        onClick={() => session.setPaused(!isStopped)}
      />
      <IconButton
        icon="rewind"
        label={`Back ${REWIND_SECONDS} seconds`}
        onClick={() => session.seekTo(status.position - REWIND_SECONDS)}
      />
      <div class="position-label">
        <PositionLabel {...props} dragPosition={dragPosition} />
      </div>
      <IconButton
        icon={status.isMuted ? "muted" : "sound"}
        label={status.isMuted ? "Unmute" : "Mute"}
        onClick={() => updateSettings({ isMuted: !status.isMuted })}
      />
      <IconButton icon="fullscreen" label="Full screen" onClick={props.onToggleFullscreen} />
    </div>
  );
}
