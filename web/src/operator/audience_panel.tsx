import { formatTitle } from "../common/format";
import { AUDIENCE_METRIC_NAMES, AUDIENCE_METRICS, TARGET_GOOD_RATIO } from "./audience_metrics";
import { countUnknownPoles, type AudienceCounts, type Site } from "./site";

function getSeverity({ good_count, session_count }: AudienceCounts): string {
  if (session_count === 0) return "unknown";
  return good_count >= TARGET_GOOD_RATIO * session_count ? "healthy" : "warning";
}

function AudienceRow({ title, counts }: { title: string; counts: AudienceCounts }) {
  return (
    <tr class={getSeverity(counts)}>
      <th scope="row">{title}</th>
      <td>{counts.viewer_count.toLocaleString("en")}</td>
      {AUDIENCE_METRIC_NAMES.map((name) => (
        <td>{AUDIENCE_METRICS[name](counts).text}</td>
      ))}
    </tr>
  );
}

/** Shows what attendees get, on the whole site and for each stage. */
export function AudiencePanel({ site }: { site: Site }) {
  const { total, stages } = site.audience;
  const unknownCount = countUnknownPoles(site);
  return (
    <section class="panel audience">
      <p class={`headline ${getSeverity(total)}`}>
        <strong>{AUDIENCE_METRICS["Good sessions"](total).text}</strong>{" "}
        <span>
          good sessions{" "}
          <span class="secondary">
            of {total.session_count.toLocaleString("en")} in the last 5 minutes
            {unknownCount > 0 && `, without ${unknownCount} of the poles`}
          </span>
        </span>
      </p>
      <div class="table-viewport">
        <table>
          <thead>
            <tr>
              {["Stage", "Viewers", ...AUDIENCE_METRIC_NAMES].map((name) => (
                <th>{name.replace(" sessions", "")}</th>
              ))}
            </tr>
          </thead>
          <tbody>
            <AudienceRow title="All" counts={total} />
            {stages.map((stage) => (
              <AudienceRow title={formatTitle(stage)} counts={stage.counts} />
            ))}
          </tbody>
        </table>
      </div>
    </section>
  );
}
