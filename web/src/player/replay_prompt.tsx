import { useEffect, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { formatDuration, formatTitle } from "../common/format";
import { useObservable } from "../common/observable";

/** A page that changes poles can miss the end of an offer. */
const OFFER_TIMEOUT_MS = 30_000;

/** Prompts once for each replay that the crew offers to the viewers of `feed`. */
export function ReplayPrompt(props: {
  feed: string;
  isHidden: boolean;
  onAccept: (name: string) => void;
}) {
  const offer = useObservable(getChannel().offer);
  const [closedId, setClosedId] = useState<string>();
  const closePrompt = () => setClosedId(offer?.id);
  useEffect(() => {
    const timer =
      offer && setTimeout(() => (getChannel().offer.value = undefined), OFFER_TIMEOUT_MS);
    return () => clearTimeout(timer);
  }, [offer]);
  if (props.isHidden || offer?.feed !== props.feed || offer.id === closedId) return null;
  return (
    <div class="replay-prompt" role="status">
      <button
        onClick={() => {
          closePrompt();
          props.onAccept(offer.name);
        }}
      >
        {offer.picture && <img src={offer.picture} alt="" />}
        <span>
          <b dir="auto">{formatTitle(offer)}</b>
          Watch the replay · {formatDuration(offer.duration)}
        </span>
      </button>
      <button aria-label="Dismiss" onClick={closePrompt}>
        ×
      </button>
    </div>
  );
}
