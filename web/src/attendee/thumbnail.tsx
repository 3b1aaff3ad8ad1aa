import { useEffect, useRef } from "preact/hooks";
import { fetchBytes, getMediaUrl, isLive, waitForCapacity, type Stream } from "../common/api";
import { demuxFragment } from "../playback/wasm/mp4_demuxer";
import { drawImage, WasmDecoder } from "../playback/wasm/wasm_decoder";

const LIVE_REFRESH_MS = 60_000;
const RETRY_DELAY_MS = 5000;

let sharedDecoder: WasmDecoder | undefined;

/** A pole has no decoder, so a thumbnail is one VP9 key frame. */
async function fetchThumbnail(stream: Stream): Promise<ImageData> {
  await waitForCapacity();
  const { body } = await fetchBytes(getMediaUrl(stream, "thumbnail.mp4"), { priority: "low" });
  return (sharedDecoder ??= new WasmDecoder()).decodeFrame(demuxFragment(body)[0]!.samples[0]!);
}

/** A browser opens six connections to a host. Thumbnails take two, so video never waits for one. */
const taskQueues = [Promise.resolve(), Promise.resolve()];

function enqueueTask(task: () => Promise<void>): void {
  taskQueues.push(taskQueues.shift()!.then(task));
}

/** Loads only while it is on screen, because each thumbnail costs airtime. */
export function Thumbnail({ stream }: { stream: Stream }) {
  const canvasRef = useRef<HTMLCanvasElement>(null);
  useEffect(() => {
    const canvas = canvasRef.current!;
    let timer: number | undefined;
    const observeAfter = (delayMs: number) => {
      if (canvas.isConnected) timer = setTimeout(() => observer.observe(canvas), delayMs);
    };
    const loadThumbnail = async () => {
      try {
        drawImage(canvas, await fetchThumbnail(stream));
        canvas.classList.add("loaded");
        if (isLive(stream)) observeAfter(LIVE_REFRESH_MS);
      } catch {
        observeAfter(RETRY_DELAY_MS);
      }
    };
    const observer = new IntersectionObserver((entries) => {
      if (!entries.some((entry) => entry.isIntersecting)) return;
      observer.disconnect();
      enqueueTask(loadThumbnail);
    });
    observer.observe(canvas);
    return () => {
      clearTimeout(timer);
      observer.disconnect();
    };
  }, [stream.versioned_name]);
  return <canvas ref={canvasRef} />;
}
