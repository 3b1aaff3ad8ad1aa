import { useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { isLive } from "../common/api";
import { formatTitle } from "../common/format";
import { useObservable } from "../common/observable";
import { CutEditor } from "./cut_editor";
import { ReplayList } from "./replay_list";
import type { Enrolment } from "./use_enrolment";

export function ReplayDesk(enrolment: Enrolment) {
  const feeds = useObservable(getChannel().catalog)?.stages.streams;
  const [chosenName, setChosenName] = useState<string>();
  const [publishedCount, setPublishedCount] = useState(0);
  const feed = feeds?.find(({ name }) => name === chosenName) ?? feeds?.find(isLive) ?? feeds?.[0];
  // A feed that starts later must not replace the preview and its draft.
  if (feed && feed.name !== chosenName) setChosenName(feed.name);
  return (
    <main class="desk">
      <div class="editor">
        <nav class="button-row" aria-label="Stage">
          {feeds?.map((item) => (
            <button
              class="button"
              aria-pressed={item === feed}
              onClick={() => setChosenName(item.name)}
            >
              {formatTitle(item)}
              {!isLive(item) && " (ended)"}
            </button>
          ))}
        </nav>
        {feeds?.length === 0 && <p class="notice">No camera has started yet.</p>}
        {feed && (
          <CutEditor
            key={feed.name}
            {...{ ...enrolment, feed }}
            onPublished={() => setPublishedCount(publishedCount + 1)}
          />
        )}
      </div>
      <ReplayList {...{ ...enrolment, feed, publishedCount }} />
    </main>
  );
}
