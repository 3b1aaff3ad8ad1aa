import { useLayoutEffect, useRef } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { formatTitle } from "../common/format";
import { useObservable } from "../common/observable";
import { settings, updateSettings } from "../common/settings";
import { Announcements } from "./announcements";
import { Controls } from "./controls";
import { LayerMeter } from "./layer_meter";
import { Overlay } from "./overlay";
import { useFullscreen } from "./use_fullscreen";
import { useSession, type Playback } from "./use_session";
import { useWakeLock } from "./use_wake_lock";
import "./player.css";

const ACTIVE_PHASES = ["loading", "playing", "outage", "refused", "congested"];

function Caption({ status, name }: Playback & { name: string }) {
  const catalog = useObservable(getChannel().catalog);
  // A refused page gets no record with its subscription.
  const stream =
    status.stream ??
    catalog?.stages.streams.concat(catalog.replays.streams).find((entry) => entry.name === name);
  const { isBatterySaverOn } = useObservable(settings);
  return (
    <>
      <h1>{stream && formatTitle(stream)}</h1>
      <button
        class="button"
        aria-pressed={isBatterySaverOn}
        onClick={() => updateSettings({ isBatterySaverOn: !isBatterySaverOn })}
      >
        Battery saver
      </button>
      <LayerMeter status={status} />
    </>
  );
}

export function Player({ name }: { name: string }) {
  const playback = useSession(name);
  const viewport = useRef<HTMLDivElement>(null);
  const surface = useRef<HTMLDivElement>(null);
  const element = playback?.status.element;
  useLayoutEffect(() => element && surface.current?.replaceChildren(element), [element]);

  const { isExpanded, toggleFullscreen } = useFullscreen(viewport, element);
  const phase = playback?.status.phase ?? "loading";
  // The browser releases the lock of a hidden page.
  useWakeLock(ACTIVE_PHASES.includes(phase) && !document.hidden);
  return (
    <section class="player" data-phase={phase}>
      <div class={isExpanded ? "viewport expanded" : "viewport"} ref={viewport}>
        <div class="surface" ref={surface} />
        <div class="notices">
          <Announcements />
          <Overlay playback={playback} />
        </div>
        {playback && <Controls {...playback} onToggleFullscreen={toggleFullscreen} />}
      </div>
      <div class="caption">{playback && <Caption {...playback} name={name} />}</div>
    </section>
  );
}
