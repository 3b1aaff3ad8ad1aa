import { useEffect, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { fetchJson, hasErrorCode } from "../common/api";
import { Observable, useObservable } from "../common/observable";
import "./lineup.css";

const TICK_INTERVAL_MS = 10_000;

/** Its times are Unix seconds. */
interface LineupSet {
  act: string;
  start: number;
  end: number;
}

interface Stage {
  title: string;
  feed: string | null;
  sets: LineupSet[];
  has_later_sets: boolean;
}

interface Lineup {
  festival: string;
  time_zone: string;
  logo?: string;
  is_logo_large?: true;
  stages: Stage[];
}

/** The line-up with only the next few sets of each stage. It is replaced at each tick too. */
export const upcomingLineup = new Observable<Lineup | undefined>(undefined);

const getUnixTime = () => Math.floor(Date.now() / 1000);
const listUpcomingSets = (stage: Stage) => stage.sets.filter(({ end }) => end > getUnixTime());

/** Keeps `upcomingLineup` current. A site with no line-up causes no request. */
export function followLineup(): void {
  const { catalog } = getChannel();
  let requestedKey: string | undefined;
  const updateLineup = () => {
    const lineup = upcomingLineup.value;
    const tag = catalog.value?.lineup;
    upcomingLineup.value = tag && lineup ? { ...lineup } : undefined;
    // A new feed may belong to a stage.
    const key = tag && tag + catalog.value!.stages.streams.map(({ name }) => name).join();
    const isExhausted = lineup?.stages.some(
      (stage) => stage.has_later_sets && listUpcomingSets(stage).length < 2,
    );
    if (key === requestedKey && !isExhausted) return;
    requestedKey = key;
    if (!key) return;
    fetchJson<Lineup>(`/api/lineup?from=${getUnixTime()}`).then(
      (value) => key === requestedKey && (upcomingLineup.value = value),
      () => (requestedKey = undefined),
    );
  };
  catalog.addListener(updateLineup);
  setInterval(updateLineup, TICK_INTERVAL_MS);
}

function formatTime(unixTime: number, lineup: Lineup, options?: Intl.DateTimeFormatOptions) {
  const format = (timeZone?: string) =>
    new Date(1000 * unixTime).toLocaleString("en-GB", {
      ...(options ?? { hour: "2-digit", minute: "2-digit" }),
      timeZone,
    });
  try {
    return format(lineup.time_zone);
  } catch {
    return format(); // The browser does not know the zone.
  }
}

const formatDay = (unixTime: number, lineup: Lineup) =>
  formatTime(unixTime, lineup, { weekday: "short", day: "numeric", month: "short" });

function WatchButton({ feed, set, label }: { feed: string; set: LineupSet; label: string }) {
  const [failure, setFailure] = useState<string>();
  const openRecording = () =>
    fetchJson<{ name: string; position: number }>(
      `/api/lineup/recording?feed=${encodeURIComponent(feed)}&start=${set.start}&end=${set.end}`,
    ).then(
      ({ name, position }) => {
        location.hash = `${name}?t=${Math.floor(position)}`;
        scrollTo(0, 0);
      },
      (error) => setFailure(hasErrorCode(error, "not_found") ? "Not recorded" : "Try again"),
    );
  return (
    <button class="button" onClick={() => void openRecording()}>
      {failure ?? label}
    </button>
  );
}

/** The present and the next act of `feed`. With `canRewind`, it has a button for the set's start. */
export function NowAndNext({ feed, canRewind }: { feed: string; canRewind?: boolean }) {
  const lineup = useObservable(upcomingLineup);
  const stage = lineup?.stages.find((item) => item.feed === feed);
  if (!lineup || !stage) return null;
  const sets = listUpcomingSets(stage);
  const current = sets[0] && sets[0].start <= getUnixTime() ? sets.shift() : undefined;
  const [next] = sets;
  const isNextLater = next && next.start - getUnixTime() > 12 * 3600;
  return (
    <div class="now-and-next secondary">
      <div>
        {current && (
          <p>
            Now: <bdi class="act">{current.act}</bdi>
          </p>
        )}
        {next && (
          <p>
            Next, {isNextLater && `${formatDay(next.start, lineup)} `}
            {formatTime(next.start, lineup)}: <bdi>{next.act}</bdi>
          </p>
        )}
      </div>
      {canRewind && current && (
        <WatchButton
          key={current.start}
          feed={feed}
          set={current}
          label="Watch this set from its start"
        />
      )}
    </div>
  );
}

function StageSets({ stage, lineup }: { stage: Stage; lineup: Lineup }) {
  const now = getUnixTime();
  const days = stage.sets.map(({ start }) => formatDay(start, lineup));
  return (
    <>
      {stage.sets.map((set, index) => (
        <>
          {days[index] !== days[index - 1] && <h2>{days[index]}</h2>}
          <div class="set" key={set.start} aria-current={set.start <= now && now < set.end}>
            <span class="secondary">
              {formatTime(set.start, lineup)}–{formatTime(set.end, lineup)}
            </span>
            <bdi>{set.act}</bdi>
            {stage.feed && set.start <= now && (
              <WatchButton
                feed={stage.feed}
                set={set}
                label={now < set.end ? "From the start" : "Watch"}
              />
            )}
          </div>
        </>
      ))}
    </>
  );
}

/** All sets, past ones included. They are downloaded when the viewer opens a stage. */
export function FullLineup() {
  const upcoming = useObservable(upcomingLineup);
  const [openTitle, setOpenTitle] = useState<string>();
  const [lineup, setLineup] = useState<Lineup>();
  const tag = useObservable(getChannel().catalog)?.lineup;
  const feeds = upcoming?.stages.map(({ feed }) => feed).join();
  const [failureCount, setFailureCount] = useState(0);
  useEffect(() => {
    if (!openTitle) return;
    const retryLater = () => setTimeout(() => setFailureCount(failureCount + 1), TICK_INTERVAL_MS);
    fetchJson<Lineup>("/api/lineup").then(setLineup, retryLater);
  }, [!openTitle, tag, feeds, failureCount]);
  if (!upcoming) return null;
  const stage = lineup?.stages.find(({ title }) => title === openTitle);
  return (
    <>
      <h2>Line-up and past sets</h2>
      <div class="lineup-stages">
        {upcoming.stages.map(({ title }) => (
          <button
            class="button"
            aria-pressed={title === openTitle}
            onClick={() => setOpenTitle(title === openTitle ? undefined : title)}
          >
            {title}
          </button>
        ))}
      </div>
      {openTitle && !stage && <p class="secondary">Loading…</p>}
      {stage && <StageSets key={openTitle} stage={stage} lineup={lineup!} />}
    </>
  );
}
