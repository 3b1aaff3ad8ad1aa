import "../common/base.css";
import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { followLineup, NowAndNext, upcomingLineup } from "../attendee/lineup";
import { getChannel } from "../channel/channel";
import { hasErrorCode } from "../common/api";
import { formatTitle } from "../common/format";
import { useObservable } from "../common/observable";
import { updateSettings } from "../common/settings";
import { usePolling } from "../common/use_polling";
import { callPole, formatError } from "../crew/crew_client";
import type { Screen } from "../crew/screen_list";
import { useEnrolment, type Enrolment } from "../crew/use_enrolment";
import { Announcements } from "../player/announcements";
import { Viewport } from "../player/player";
import { useSession } from "../player/use_session";
import { useWakeLock } from "../player/use_wake_lock";
import "./screen.css";

/** Each poll renews the screen's priority, which lasts 15 s. */
const POLL_INTERVAL_MS = 3000;
/** A session that has not played live for this long is replaced. */
const RECOVERY_TIMEOUT_MS = 15_000;
/** The audience sees a frozen picture for this long, and then the holding slide. */
const SLIDE_DELAY_MS = 3000;

function Slide({ feed, note }: { feed?: string; note?: string }) {
  const lineup = useObservable(upcomingLineup);
  const stream = useObservable(getChannel().catalog)?.stages.streams.find(
    ({ name }) => name === feed,
  );
  return (
    <div class="slide">
      {lineup?.logo && <img src={lineup.logo} alt="" />}
      <h1 dir="auto">{lineup?.festival || (stream ? formatTitle(stream) : "Ridgecast")}</h1>
      {feed && <NowAndNext feed={feed} />}
      {note && <p class="note">{note}</p>}
    </div>
  );
}

function LiveFeed({ feed, onStuck }: { feed: string; onStuck: () => void }) {
  const playback = useSession(feed);
  const isPlaying = playback?.status.phase === "playing";
  const isLive = isPlaying && playback.status.isFollowingLive;
  const [hasSlide, setHasSlide] = useState(true);
  useEffect(() => {
    const timer = setTimeout(() => setHasSlide(!isPlaying), isPlaying ? 0 : SLIDE_DELAY_MS);
    return () => clearTimeout(timer);
  }, [isPlaying]);
  useEffect(() => {
    const timer = isLive ? undefined : setTimeout(onStuck, RECOVERY_TIMEOUT_MS);
    return () => clearTimeout(timer);
  }, [isLive]);
  return (
    <section class="player" data-phase={playback?.status.phase}>
      <Viewport playback={playback} />
      {hasSlide && <Slide feed={feed} />}
    </section>
  );
}

function AssignedStage({ credential, device }: Enrolment) {
  // Another pole must learn of the priority at once.
  const connectionCount = useObservable(getChannel().connectionCount);
  const { value: screen, error } = usePolling(
    () => callPole<Screen & { is_live?: true }>(credential, "poll_screen"),
    POLL_INTERVAL_MS,
    [connectionCount],
  );
  const [sessionCount, setSessionCount] = useState(0);
  if (hasErrorCode(error, "unauthorized")) return <Slide note={formatError(error)} />;
  if (!screen?.feed) return <Slide note={`${device.label}: no stage is assigned`} />;
  if (!screen.is_live) return <Slide feed={screen.feed} />;
  return (
    <LiveFeed
      key={`${screen.feed} ${sessionCount}`}
      feed={screen.feed}
      onStuck={() => setSessionCount((count) => count + 1)}
    />
  );
}

/** Browsers allow full screen and sound only after a tap, unless they run as a kiosk. */
function enterFullscreen(): void {
  updateSettings({ isMuted: false });
  document.documentElement.requestFullscreen?.().catch(console.warn);
}

function ScreenPage() {
  const { enrolment, isSettled, message } = useEnrolment("screen");
  useWakeLock(true);
  const missingNote = isSettled ? "This screen is not enrolled. Open its enrolment link." : "";
  return (
    <main class="screen" onClick={enterFullscreen}>
      {enrolment ? <AssignedStage {...enrolment} /> : <Slide note={message ?? missingNote} />}
      <Announcements />
    </main>
  );
}

updateSettings({
  isBatterySaverOn: false,
  isSoundOnly: false,
  areCaptionsOn: new URLSearchParams(location.search).get("captions") !== "0",
});
followLineup();
render(<ScreenPage />, document.body);
