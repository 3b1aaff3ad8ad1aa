import { getChannel } from "../channel/channel";
import { formatTitle } from "../common/format";
import { useObservable } from "../common/observable";
import { usePolling } from "../common/use_polling";
import type { Credential } from "./credential";
import { callPole, formatError } from "./crew_client";
import { useTask } from "./use_task";
import "./screen_list.css";

const REFRESH_INTERVAL_MS = 5000;

export interface Screen {
  id: string;
  label: string;
  feed: string | null;
}

/** Lets a director's device choose the stage of each screen. */
export function ScreenList({ credential }: { credential: Credential }) {
  const feeds = useObservable(getChannel().catalog)?.stages.streams ?? [];
  const { isRunning, runTask, outcome } = useTask();
  const { value: screens, error } = usePolling(
    () => callPole<Screen[]>(credential, "list_screens"),
    REFRESH_INTERVAL_MS,
    [isRunning],
  );
  const assignStage = (screen: Screen, feed: string) =>
    runTask(async () => {
      await callPole(credential, "assign_screen", { id: screen.id, feed: feed || null });
    });
  return (
    <section class="panel screen-list">
      <h2>Screens</h2>
      {error !== undefined && <p class="notice failure">{formatError(error)}</p>}
      {screens?.length === 0 && <p class="secondary">No enrolled screen has connected yet.</p>}
      {screens?.map((screen) => (
        <label key={screen.id}>
          {screen.label}
          <select
            class="text-input"
            value={screen.feed ?? ""}
            disabled={isRunning}
            onChange={(event) => assignStage(screen, event.currentTarget.value)}
          >
            <option value="">Holding slide</option>
            {feeds.map((feed) => (
              <option value={feed.name}>{formatTitle(feed)}</option>
            ))}
            {screen.feed && !feeds.some(({ name }) => name === screen.feed) && (
              <option value={screen.feed}>{screen.feed}</option>
            )}
          </select>
        </label>
      ))}
      {outcome}
    </section>
  );
}
