import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { formatTitle } from "../common/format";
import { useObservable } from "../common/observable";
import { settings, updateSettings } from "../common/settings";
import { Announcements } from "./announcements";
import { Controls } from "./controls";
import { LayerMeter } from "./layer_meter";
import { Overlay } from "./overlay";
import { ReplayPrompt } from "./replay_prompt";
import { useFullscreen } from "./use_fullscreen";
import { useSession, type Playback } from "./use_session";
import { useWakeLock } from "./use_wake_lock";
import "./player.css";

const ACTIVE_PHASES = ["loading", "playing", "outage", "refused", "congested"];
/** An offered replay in one of these gives way to the live feed. */
const FINAL_PHASES = ["ended", "withdrawn", "not_found", "undecodable"];

function SettingButton(props: { name: keyof typeof settings.value; label: string }) {
  const isOn = useObservable(settings)[props.name];
  return (
    <button
      class="button"
      aria-pressed={isOn}
      onClick={() => updateSettings({ [props.name]: !isOn })}
    >
      {props.label}
    </button>
  );
}

function Caption({ status, name }: Playback & { name: string }) {
  const catalog = useObservable(getChannel().catalog);
  // A refused page gets no record with its subscription.
  const stream =
    status.stream ??
    catalog?.stages.streams.concat(catalog.replays.streams).find((entry) => entry.name === name);
  const poleName = useObservable(getChannel().poleName);
  const title = stream && formatTitle(stream);
  // The page's title is the festival's name.
  useEffect(() => {
    const { mediaSession } = navigator;
    if (!mediaSession || !title) return;
    mediaSession.metadata = new MediaMetadata({ title, artist: document.title });
    return () => (mediaSession.metadata = null);
  }, [title, document.title]);
  return (
    <>
      <h1>{title}</h1>
      <SettingButton name="isBatterySaverOn" label="Battery saver" />
      <LayerMeter status={status} />
      <div class="options">
        <SettingButton name="isSoundOnly" label="Sound only" />
        {status.caption !== undefined && <SettingButton name="areCaptionsOn" label="Captions" />}
        {poleName && <span class="secondary pole-name">Pole: {poleName}</span>}
      </div>
    </>
  );
}

/** The picture with its messages and controls. `children` lie over the picture. */
export function Viewport(props: { playback?: Playback; children?: ComponentChildren }) {
  const { playback, children } = props;
  const viewport = useRef<HTMLDivElement>(null);
  const surface = useRef<HTMLDivElement>(null);
  const element = playback?.status.element;
  useLayoutEffect(() => element && surface.current?.replaceChildren(element), [element]);

  const { isExpanded, toggleFullscreen } = useFullscreen(viewport, element);
  // The browser releases the lock of a hidden page.
  useWakeLock(ACTIVE_PHASES.includes(playback?.status.phase ?? "loading") && !document.hidden);
  return (
    <div class={isExpanded ? "viewport expanded" : "viewport"} ref={viewport}>
      <div class="surface" ref={surface} />
      <div class="notices">
        <Announcements />
        <Overlay playback={playback} />
        {children}
      </div>
      {playback && <Controls {...playback} onToggleFullscreen={toggleFullscreen} />}
    </div>
  );
}

interface PlayerProps {
  name: string;
  /** In seconds. By default the pole chooses. */
  startPosition?: number;
  /** They follow the title. */
  children?: ComponentChildren;
}

export function Player({ name, startPosition, children }: PlayerProps) {
  const [replayName, setReplayName] = useState<string>();
  const playback = useSession(replayName ?? name);
  const phase = playback?.status.phase ?? "loading";
  useEffect(() => {
    if (FINAL_PHASES.includes(phase)) setReplayName(undefined);
  }, [phase]);
  const hasStream = !!playback?.status.stream;
  useLayoutEffect(() => {
    if (hasStream && startPosition !== undefined) playback.session.seekTo(startPosition);
  }, [hasStream]);
  return (
    <section class="player" data-phase={phase}>
      <Viewport playback={playback}>
        <ReplayPrompt feed={name} isHidden={!!replayName} onAccept={setReplayName} />
        {replayName && (
          <button class="button primary back-to-live" onClick={() => setReplayName(undefined)}>
            Replay · Back to live
          </button>
        )}
      </Viewport>
      <div class="caption">
        {playback && <Caption {...playback} name={replayName ?? name} />}
        {!replayName && children}
      </div>
    </section>
  );
}
