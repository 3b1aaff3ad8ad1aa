import { useState } from "preact/hooks";
import { formatAge } from "../common/format";
import { usePolling } from "../common/use_polling";
import { callPole, formatError } from "./crew_client";
import type { Enrolment } from "./use_enrolment";
import { useTask } from "./use_task";

const MAX_TEXT_BYTES = 500;
const REFRESH_INTERVAL_MS = 5000;
const RADII_METRES = [100, 250, 500];

interface ListedAnnouncement {
  id: string;
  text: string;
  area: string;
  issued_at: number;
}

export function SafetyForm({ credential, device }: Enrolment) {
  const [text, setText] = useState("");
  const [radius, setRadius] = useState<number>();
  const { isRunning, runTask, outcome } = useTask();
  const { value: announcements, error } = usePolling(
    () => callPole<ListedAnnouncement[]>(credential, "list_announcements"),
    REFRESH_INTERVAL_MS,
    [isRunning],
  );
  const byteCount = new TextEncoder().encode(text).length;
  const area = radius ? `every page within ${radius} m` : "every page on the site";
  const sendAnnouncement = (event: SubmitEvent) => {
    event.preventDefault();
    if (!confirm(`Show this on ${area}?\n\n${text}`)) return;
    runTask(async () => {
      const result = await callPole<{ is_isolated: boolean }>(credential, "announce", {
        text: text.trim().replaceAll("\t", " "),
        radius,
      });
      setText("");
      if (!result.is_isolated) return `Announced to ${area}.`;
      throw new Error("This pole has no neighbour, so only its own phones see the text for now.");
    });
  };
  const clearAnnouncement = (id: string) =>
    runTask(() => callPole(credential, "clear", { id }).then(() => "Cleared."));
  return (
    <main class="safety-form">
      <form class="panel" onSubmit={sendAnnouncement}>
        <h1>Safety announcement</h1>
        <label>
          Text
          <textarea
            class="text-input"
            rows={4}
            dir="auto"
            value={text}
            onInput={(event) => setText(event.currentTarget.value)}
          />
          <span class="secondary">
            {byteCount} of {MAX_TEXT_BYTES} bytes
          </span>
        </label>
        <div class="button-row" role="group" aria-label="Area">
          {[undefined, ...(device.has_position ? RADII_METRES : [])].map((value) => (
            <button
              type="button"
              class="button"
              aria-pressed={value === radius}
              onClick={() => setRadius(value)}
            >
              {value ? `${value} m around me` : "Whole site"}
            </button>
          ))}
        </div>
        <button class="button large danger" disabled={isRunning || !text.trim()}>
          Announce
        </button>
        {outcome}
      </form>
      <section class="panel in-force">
        <h2>In force</h2>
        {error !== undefined && <p class="notice failure">{formatError(error)}</p>}
        {announcements?.length === 0 && <p class="secondary">No announcement is in force.</p>}
        {announcements?.map((item) => (
          <article key={item.id}>
            <div>
              <p dir="auto">{item.text}</p>
              <p class="secondary">
                {formatAge(item.issued_at)} · {item.area}
              </p>
            </div>
            <button class="button" disabled={isRunning} onClick={() => clearAnnouncement(item.id)}>
              Clear
            </button>
          </article>
        ))}
      </section>
    </main>
  );
}
