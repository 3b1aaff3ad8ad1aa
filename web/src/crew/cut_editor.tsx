import { useEffect, useRef, useState } from "preact/hooks";
import { isLive, SEGMENT_SECONDS, type Stream } from "../common/api";
import { formatDuration, formatTitle } from "../common/format";
import { Viewport } from "../player/player";
import { useSession } from "../player/use_session";
import { callPole, formatError } from "./crew_client";
import { captureFrame, offerReplay } from "./replay_offer";
import type { Enrolment } from "./use_enrolment";
import { useTask } from "./use_task";

const QUICK_CUT_SECONDS = [10, 20];

/** A replay that is not yet published. Its times are whole segments of the version `source`. */
interface Draft {
  /** It is chosen once, so that a repeated request replaces its own replay. */
  name: string;
  source: string;
  start: number;
  end?: number;
}

const floorToSegment = (time: number) => Math.floor(time / SEGMENT_SECONDS) * SEGMENT_SECONDS;

function createDraft(prefix: string, source: string, start: number, end?: number): Draft {
  const date = new Date().toISOString().replace(/\D/g, "").slice(0, 14);
  const name = `${prefix}/${date}-${crypto.getRandomValues(new Uint16Array(1))[0]!.toString(16)}`;
  return { name, source, start: floorToSegment(start), end: end && -floorToSegment(-end) };
}

function TrimControl(props: { label: string; time: number; onChange: (time: number) => void }) {
  const { label, time, onChange } = props;
  return (
    <div class="button-row trim" role="group" aria-label={label}>
      <button type="button" class="button" onClick={() => onChange(time - SEGMENT_SECONDS)}>
        −{SEGMENT_SECONDS} s
      </button>
      <span>
        {label} {formatDuration(time)}
      </span>
      <button type="button" class="button" onClick={() => onChange(time + SEGMENT_SECONDS)}>
        +{SEGMENT_SECONDS} s
      </button>
    </div>
  );
}

/** Previews `feed`, and publishes cuts of it. */
export function CutEditor(props: Enrolment & { feed: Stream; onPublished: () => void }) {
  const { credential, device, feed } = props;
  const playback = useSession(feed.name);
  const status = playback?.status;
  const [draft, setDraft] = useState<Draft>();
  const [title, setTitle] = useState("");
  const [isPreviewing, setPreviewing] = useState(false);
  const { isRunning, runTask, outcome } = useTask();
  const isPreviewOver = isPreviewing && status && draft?.end && status.position >= draft.end;
  useEffect(() => {
    if (!isPreviewOver) return;
    setPreviewing(false);
    playback.session.setPaused(true);
  }, [isPreviewOver]);

  // A busy pole delays thumbnails, so an offer's picture comes from the preview where it can.
  const tappedFrame = useRef<{ source?: string; position: number; frame?: HTMLCanvasElement }>();
  const rememberFrame = () =>
    (tappedFrame.current = status && {
      source: status.stream?.versioned_name,
      position: status.position,
      frame: captureFrame(status.element),
    });
  const findFrame = ({ source, start, end }: Draft) => {
    const tapped = tappedFrame.current;
    if (tapped?.source === source && start <= tapped.position && tapped.position <= end!)
      return tapped.frame;
  };

  const selectLast = (seconds: number) =>
    runTask(async () => {
      rememberFrame();
      type Present = Record<"position" | "min_position" | "end", number> & { source: string };
      const present = await callPole<Present>(credential, "find_present", { source: feed.name });
      const start = Math.max(present.position - seconds, present.min_position);
      setDraft(createDraft(device.prefix, present.source, start, present.end));
    });
  const markStart = () =>
    setDraft(createDraft(device.prefix, status!.stream!.versioned_name, status!.position));
  const markEnd = () =>
    runTask(() => {
      if (status?.stream?.versioned_name !== draft!.source)
        return Promise.reject(new Error("The camera has restarted. Mark the start again."));
      if (status.position <= draft!.start)
        return Promise.reject(new Error("The end must come after the start."));
      rememberFrame();
      setDraft(createDraft(device.prefix, draft!.source, draft!.start, status.position));
      return Promise.resolve();
    });
  const previewDraft = () => {
    playback!.session.seekTo(draft!.start);
    playback!.session.setPaused(false);
    setPreviewing(true);
  };
  const closeDraft = () => {
    setDraft(undefined);
    setTitle("");
    setPreviewing(false);
    if (isLive(feed) && !status?.isFollowingLive) playback?.session.returnToLive();
  };
  const publishDraft = (shouldOffer: boolean) =>
    runTask(async () => {
      const replay = await callPole<Stream>(credential, "cut", {
        ...draft,
        title: title.trim() || `${formatTitle(feed)} replay`,
      });
      closeDraft();
      props.onPublished();
      const summary = `Published “${replay.title}” (${formatDuration(replay.duration)})`;
      if (!shouldOffer) return `${summary}.`;
      await offerReplay(credential, replay, feed, findFrame(draft!)).catch((error: unknown) => {
        throw new Error(`${summary}, but could not offer it. ${formatError(error)}`);
      });
      return `${summary} and offered it to the viewers of ${formatTitle(feed)}.`;
    });
  const trimDraft = (change: Partial<Draft>) => {
    const trimmed = { ...draft!, ...change };
    if (trimmed.start >= 0 && trimmed.start < trimmed.end!) setDraft(trimmed);
  };

  return (
    <>
      <section class="player" data-phase={status?.phase}>
        <Viewport playback={playback} />
      </section>
      {!draft?.end && (
        <div class="cut-buttons">
          {QUICK_CUT_SECONDS.map((seconds) => (
            <button
              class="button large primary"
              disabled={isRunning}
              onClick={() => selectLast(seconds)}
            >
              Last {seconds} s
            </button>
          ))}
          <button class="button large mark-start" disabled={!status?.stream} onClick={markStart}>
            {draft ? `Start ${formatDuration(draft.start)}` : "Mark start"}
          </button>
          <button class="button large mark-end" disabled={!draft} onClick={markEnd}>
            Mark end
          </button>
          <p class="secondary">
            “Last” ends at what happens on stage as you tap. The marks follow the preview, which is
            some seconds behind.
          </p>
        </div>
      )}
      {draft?.end && (
        <form
          class="panel draft"
          onSubmit={(event) => {
            event.preventDefault();
            publishDraft(false);
          }}
        >
          <label>
            Title of this {draft.end - draft.start} s replay
            <input
              class="text-input"
              dir="auto"
              placeholder={`${formatTitle(feed)} replay`}
              value={title}
              onInput={(event) => setTitle(event.currentTarget.value)}
            />
          </label>
          <div class="button-row">
            <TrimControl
              label="Start"
              time={draft.start}
              onChange={(start) => trimDraft({ start })}
            />
            <TrimControl label="End" time={draft.end} onChange={(end) => trimDraft({ end })} />
            <button
              type="button"
              class="button preview"
              disabled={status?.stream?.versioned_name !== draft.source}
              onClick={previewDraft}
            >
              Preview
            </button>
          </div>
          <div class="button-row">
            {isLive(feed) && (
              <button
                type="button"
                class="button large primary publish-and-offer"
                disabled={isRunning}
                onClick={() => publishDraft(true)}
              >
                Publish and offer
              </button>
            )}
            <button class="button large publish" disabled={isRunning}>
              Publish
            </button>
            <button type="button" class="button large" disabled={isRunning} onClick={closeDraft}>
              Discard
            </button>
          </div>
        </form>
      )}
      {outcome}
    </>
  );
}
