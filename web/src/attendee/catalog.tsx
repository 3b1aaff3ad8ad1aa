import { useEffect, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { fetchCatalog, isLive, type CatalogPage, type Stream } from "../common/api";
import { formatAge, formatDuration, formatTitle } from "../common/format";
import { useObservable } from "../common/observable";
import { tappedCard } from "../common/tapped_card";
import { copies } from "../copies/copy_store";
import { listSavedStreams } from "../copies/saved_streams";
import { FullLineup, NowAndNext } from "./lineup";
import { StorageNote } from "./saved_videos";
import { Thumbnail } from "./thumbnail";

interface StreamCardProps {
  stream: Stream;
  selectedName?: string;
  /** Present if the card stands for a stored copy. */
  storedSeconds?: number;
}

function describeStream({ stream, storedSeconds }: StreamCardProps): string {
  if (storedSeconds !== undefined)
    return `${formatDuration(storedSeconds)} of ${formatDuration(stream.duration)} saved`;
  if (stream.is_silent) return "No signal from the camera";
  return stream.kind === "live" ? "Ended" : formatAge(stream.published_at);
}

function isOnAir(stream: Stream): boolean {
  return isLive(stream) && !stream.is_silent;
}

function StreamCard(props: StreamCardProps) {
  const { stream, selectedName, storedSeconds } = props;
  const isReachable = useObservable(getChannel().isReachable);
  return (
    <a
      class="card"
      href={`#${stream.name}`}
      aria-current={stream.name === selectedName}
      onClick={() => (tappedCard.value = { ...stream })}
    >
      <div class="thumbnail">
        <Thumbnail
          key={stream.versioned_name}
          stream={stream}
          isEnabled={!selectedName && isReachable}
        />
        {isOnAir(stream) && !stream.is_late && <span class="badge live">LIVE</span>}
        {isOnAir(stream) && stream.is_late && <span class="badge">DELAYED</span>}
        {!isLive(stream) && (
          <span class="badge">{formatDuration(storedSeconds ?? stream.duration)}</span>
        )}
      </div>
      <div>
        <h3>{formatTitle(stream)}</h3>
        {isOnAir(stream) && <NowAndNext feed={stream.name} />}
        {!isOnAir(stream) && <p class="secondary">{describeStream(props)}</p>}
      </div>
    </a>
  );
}

function SavedStreams({ selectedName }: { selectedName?: string }) {
  const savedStreams = listSavedStreams(useObservable(copies));
  if (savedStreams.length === 0) return null;
  return (
    <>
      <h2>Saved on this phone</h2>
      <div class="replays saved">
        {savedStreams.map(({ stream, storedSeconds }) => (
          <StreamCard key={stream.id} {...{ stream, selectedName, storedSeconds }} />
        ))}
      </div>
    </>
  );
}

interface PagerProps {
  offset: number;
  pageSize: number;
  totalCount: number;
  onChange: (offset: number) => void;
}

function Pager({ offset, pageSize, totalCount, onChange }: PagerProps) {
  const end = Math.min(offset + pageSize, totalCount);
  if (offset === 0 && end === totalCount) return null;
  return (
    <div class="pager">
      <button
        class="button"
        disabled={offset === 0}
        onClick={() => onChange(Math.max(offset - pageSize, 0))}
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

/** Returns the replays from `offset` on, or after a failure the page that it returned before. */
function useReplayPage(firstPage?: CatalogPage) {
  // The channel carries the first page, which is full if there is a second.
  const pageSize = firstPage?.streams.length ?? 0;
  const [requestedPage, requestPage] = useState({ offset: 0 });
  const [laterPage, setLaterPage] = useState<CatalogPage & { offset: number }>();
  useEffect(() => {
    const { offset } = requestedPage;
    if (offset === 0 || pageSize === 0) return setLaterPage(undefined);
    let isCurrent = true;
    fetchCatalog("clip", offset, pageSize).then((page) => {
      if (!isCurrent) return;
      if (offset < page.total_count) return setLaterPage({ ...page, offset });
      // Withdrawals have emptied this page, so the last one takes its place.
      const lastIndex = Math.max(page.total_count - 1, 0);
      requestPage({ offset: lastIndex - (lastIndex % pageSize) });
    }, console.warn);
    return () => (isCurrent = false);
  }, [requestedPage, firstPage]);
  return {
    replays: laterPage ?? firstPage,
    pageSize,
    offset: laterPage?.offset ?? 0,
    setOffset: (offset: number) => requestPage({ offset }),
  };
}

export function Catalog({ selectedName }: { selectedName?: string }) {
  const catalog = useObservable(getChannel().catalog);
  const isReachable = useObservable(getChannel().isReachable);
  const { replays, offset, pageSize, setOffset } = useReplayPage(catalog?.replays);
  const renderCard = (stream: Stream) => (
    <StreamCard key={stream.name} stream={stream} selectedName={selectedName} />
  );
  const liveStages = catalog?.stages.streams.filter(isOnAir);
  const endedStages = catalog?.stages.streams.filter((stream) => !isOnAir(stream)) ?? [];
  return (
    <nav class="catalog">
      {!isReachable && (
        <>
          <p class="notice">The festival network is out of reach. Reconnecting…</p>
          <SavedStreams selectedName={selectedName} />
        </>
      )}
      {catalog && <h2>Live now</h2>}
      <div class="stages">{liveStages?.map(renderCard)}</div>
      {liveStages?.length === 0 && <p class="secondary">No stage is live right now.</p>}
      <FullLineup />
      {catalog && <h2>Newest replays</h2>}
      <div class="replays">{replays?.streams.map(renderCard)}</div>
      {replays?.total_count === 0 && <p class="secondary">No replays yet.</p>}
      <Pager
        {...{ offset, pageSize }}
        totalCount={replays?.total_count ?? 0}
        onChange={setOffset}
      />
      {endedStages.length > 0 && <h2>Earlier on stage</h2>}
      <div class="replays">{endedStages.map(renderCard)}</div>
      {isReachable && <SavedStreams selectedName={selectedName} />}
      <StorageNote />
    </nav>
  );
}
