import { useEffect, useState } from "preact/hooks";
import { usePolling } from "../common/use_polling";
import { formatError } from "../crew/crew_client";
import { fetchOperatorJson, type Pole, type Site } from "./site";

const POLL_INTERVAL_MS = 1000;

/** See src/telemetry/path_diagnosis.hpp. */
export interface PathDiagnosis {
  path: { id: string; report: { label: string; layer_count: number } | null }[];
  sender: string | null;
  receiver: string | null;
  message: string;
}

interface PathProps {
  token: string;
  pole: Pole;
  onDiagnosis: (diagnosis?: PathDiagnosis) => void;
}

function FeedPath({ token, pole, feed, onDiagnosis }: PathProps & { feed: string }) {
  const [diagnosis, setDiagnosis] = useState<PathDiagnosis>();
  const { value, error } = usePolling(
    () =>
      fetchOperatorJson<PathDiagnosis | null>(
        token,
        `path?pole=${pole.id}&feed=${encodeURIComponent(feed)}`,
      ),
    POLL_INTERVAL_MS,
    [],
  );
  // The answer is null while the pole traces the path again.
  useEffect(() => void (value && setDiagnosis(value)), [value]);
  useEffect(() => {
    onDiagnosis(diagnosis);
    return () => onDiagnosis();
  }, [diagnosis]);
  if (error || !diagnosis)
    return <p class="secondary">{error ? formatError(error) : "Tracing…"}</p>;
  const hops = diagnosis.path.map(({ report }) =>
    report ? `${report.label} (${report.layer_count})` : "?",
  );
  return (
    <>
      <p role="status">{diagnosis.message}</p>
      <p class="secondary">Path, with layers: {hops.reverse().join(" → ")}</p>
    </>
  );
}

/** Traces a feed to `pole` while it is chosen. */
export function PathPanel({ site, ...props }: PathProps & { site: Site }) {
  const feeds = [...site.cameras, ...site.poles].flatMap((node) => node.feeds).sort();
  const [feed, setFeed] = useState("");
  if (feeds.length === 0) return null;
  return (
    <section class="panel path">
      <label>
        Why is the picture poor here?{" "}
        <select
          class="button"
          value={feed}
          onChange={(event) => setFeed(event.currentTarget.value)}
        >
          <option value="">Choose a feed</option>
          {feeds.map((name) => (
            <option>{name}</option>
          ))}
        </select>
      </label>
      {feed && <FeedPath key={`${props.pole.id} ${feed}`} feed={feed} {...props} />}
    </section>
  );
}
