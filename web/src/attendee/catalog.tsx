import { useState } from "preact/hooks";
import { fetchCatalog, isLive, type Stream } from "../common/api";
import { formatAge, formatDuration, formatTitle } from "../common/format";
import { useObservable } from "../common/observable";
import { usePolling } from "../common/use_polling";
import { copies } from "../copies/copy_store";
import { listSavedStreams } from "../copies/saved_streams";
import { StorageNote } from "./saved_videos";
import { Thumbnail } from "./thumbnail";

const BROWSING_REFRESH_MS = 3000;
const WATCHING_REFRESH_MS = 15_000;
const MAX_STAGE_COUNT = 100;
const REPLAY_PAGE_SIZE = 12;

function StreamCard({ stream, selectedName }: { stream: Stream; selectedName?: string }) {
  return (
    <a class="card" href={`#${stream.name}`} aria-current={stream.name === selectedName}>
      <div class="thumbnail">
        <Thumbnail stream={stream} />
        {isLive(stream) ? (
          <span class="badge live">LIVE</span>
        ) : (
          <span class="badge">{formatDuration(stream.duration)}</span>
        )}
      </div>
      <div>
        <h3>{formatTitle(stream)}</h3>
        {!isLive(stream) && (
          <p class="secondary">
            {stream.kind === "live" ? "Ended" : formatAge(stream.published_at)}
          </p>
        )}
      </div>
    </a>
  );
}

function SavedStreams({ selectedName }: { selectedName?: string }) {
  const savedStreams = listSavedStreams(useObservable(copies));
  return (
    <>
      {savedStreams.length > 0 && <h2>Saved on this phone</h2>}
      <div class="replays">
        {savedStreams.map(({ stream }) => (
          <StreamCard key={stream.id} stream={stream} selectedName={selectedName} />
        ))}
      </div>
    </>
  );
}

interface PagerProps {
  offset: number;
  totalCount: number;
  onChange: (offset: number) => void;
}

function Pager({ offset, totalCount, onChange }: PagerProps) {
  const end = Math.min(offset + REPLAY_PAGE_SIZE, totalCount);
  if (offset === 0 && end === totalCount) return null;
  return (
    <div class="pager">
      <button
        class="button"
        disabled={offset === 0}
        onClick={() => onChange(offset - REPLAY_PAGE_SIZE)}
      >
        Newer
      </button>
      <span class="secondary">
        {offset + 1}–{end} of {totalCount.toLocaleString("en")}
      </span>
      <button class="button" disabled={end === totalCount} onClick={() => onChange(end)}>
        Older
      </button>
    </div>
  );
}

export function Catalog({ selectedName }: { selectedName?: string }) {
  const [offset, setOffset] = useState(0);
  const intervalMs = selectedName ? WATCHING_REFRESH_MS : BROWSING_REFRESH_MS;
  const stages = usePolling(() => fetchCatalog("live", 0, MAX_STAGE_COUNT), intervalMs, []);
  const replays = usePolling(() => fetchCatalog("clip", offset, REPLAY_PAGE_SIZE), intervalMs, [
    offset,
  ]);
  const renderCard = (stream: Stream) => (
    <StreamCard key={stream.name} stream={stream} selectedName={selectedName} />
  );
  const liveStages = stages.value?.streams.filter(isLive);
  const endedStages = stages.value?.streams.filter((stream) => !isLive(stream)) ?? [];
  return (
    <nav class="catalog">
      {stages.error !== undefined && (
        <>
          <p class="notice">The festival network is out of reach. Reconnecting…</p>
          <SavedStreams selectedName={selectedName} />
        </>
      )}
      <h2>Live now</h2>
      <div class="stages">{liveStages?.map(renderCard)}</div>
      {liveStages?.length === 0 && <p class="secondary">No stage is live right now.</p>}
      <h2>Newest replays</h2>
      <div class="replays">{replays.value?.streams.map(renderCard)}</div>
      {replays.value?.total_count === 0 && <p class="secondary">No replays yet.</p>}
      <Pager offset={offset} totalCount={replays.value?.total_count ?? 0} onChange={setOffset} />
      {endedStages.length > 0 && <h2>Earlier on stage</h2>}
      <div class="replays">{endedStages.map(renderCard)}</div>
      <StorageNote />
    </nav>
  );
}
