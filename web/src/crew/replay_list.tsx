import { useState } from "preact/hooks";
import { Thumbnail } from "../attendee/thumbnail";
import { fetchJson, isLive, type CatalogPage, type Stream } from "../common/api";
import { formatAge, formatDuration, formatTitle } from "../common/format";
import { usePolling } from "../common/use_polling";
import { callPole } from "./crew_client";
import { offerReplay } from "./replay_offer";
import type { Enrolment } from "./use_enrolment";
import { useTask } from "./use_task";

const PAGE_SIZE = 12;
const REFRESH_INTERVAL_MS = 5000;

interface ReplayListProps extends Enrolment {
  /** The feed whose viewers get offers. */
  feed?: Stream;
  /** The list is loaded again when this changes. */
  publishedCount: number;
}

/** The replays under the device's prefix, newest first. */
export function ReplayList({ credential, device, feed, publishedCount }: ReplayListProps) {
  const { isRunning, runTask, outcome } = useTask();
  const [offset, setOffset] = useState(0);
  const query = `kind=clip&prefix=${encodeURIComponent(device.prefix)}&limit=${PAGE_SIZE}`;
  const { value: page } = usePolling(
    () => fetchJson<CatalogPage>(`/api/catalog?${query}&offset=${offset}`),
    REFRESH_INTERVAL_MS,
    [isRunning, publishedCount, offset],
  );
  const sendOffer = (replay: Stream) =>
    runTask(async () => {
      await offerReplay(credential, replay, feed!);
      return `Offered “${formatTitle(replay)}” to the viewers of ${formatTitle(feed!)}.`;
    });
  const withdrawReplay = (replay: Stream) =>
    confirm(`Withdraw “${formatTitle(replay)}” from every phone?`) &&
    runTask(async () => {
      await callPole(credential, "withdraw", { name: replay.name });
      return `Withdrew “${formatTitle(replay)}”.`;
    });
  return (
    <section class="panel replay-list">
      <h2>Published replays</h2>
      {outcome}
      {page?.total_count === 0 && <p class="secondary">No replays yet.</p>}
      {page?.streams.map((replay) => (
        <article key={replay.versioned_name}>
          <div class="thumbnail">
            <Thumbnail stream={replay} isEnabled />
            <span class="badge">{formatDuration(replay.duration)}</span>
          </div>
          <div>
            <h3 dir="auto">{formatTitle(replay)}</h3>
            <p class="secondary">{formatAge(replay.published_at)}</p>
          </div>
          <div class="button-row">
            {feed && isLive(feed) && (
              <button class="button offer" disabled={isRunning} onClick={() => sendOffer(replay)}>
                Offer on {formatTitle(feed)}
              </button>
            )}
            <button
              class="button withdraw"
              disabled={isRunning}
              onClick={() => withdrawReplay(replay)}
            >
              Withdraw
            </button>
          </div>
        </article>
      ))}
      <div class="button-row">
        {offset > 0 && (
          <button class="button" onClick={() => setOffset(offset - PAGE_SIZE)}>
            Newer
          </button>
        )}
        {page && offset + PAGE_SIZE < page.total_count && (
          <button class="button" onClick={() => setOffset(offset + PAGE_SIZE)}>
            Older
          </button>
        )}
      </div>
    </section>
  );
}
