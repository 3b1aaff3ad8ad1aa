import { useEffect, useRef } from "preact/hooks";
import { fetchBytes, isLive, type Stream } from "../common/api";
import { MseSink } from "../playback/mse_sink";
import { drawNativePicture } from "../playback/picture_decoder";
import { demuxFragment } from "../playback/mp4_demuxer";
import { drawImage, WasmDecoder } from "../playback/wasm/wasm_decoder";
import "./thumbnail.css";

const LIVE_REFRESH_MS = 60_000;
const MIN_RETRY_DELAY_MS = 5000;
/** With this many undecodable thumbnails in a row, the browser has no working decoder. */
const MAX_DECODE_FAILURE_COUNT = 3;

let wasmDecoder: WasmDecoder | undefined;
let decodeFailureCount = 0;
/** Thumbnails load one at a time, so they need one connection. */
let taskQueue = Promise.resolve();

function canDecodeThumbnails(): boolean {
  const hasDecoder = MseSink.isSupported() || WasmDecoder.isSupported();
  return hasDecoder && decodeFailureCount < MAX_DECODE_FAILURE_COUNT;
}

/** A pole has no decoder, so a thumbnail is one VP9 key frame. */
export async function drawThumbnail(canvas: HTMLCanvasElement, file: ArrayBuffer): Promise<void> {
  try {
    await drawNativePicture(canvas, file, "picture").catch(async () => {
      wasmDecoder ??= new WasmDecoder();
      drawImage(canvas, await wasmDecoder.decodeFrame(demuxFragment(file)[0]!.samples[0]!));
    });
    canvas.classList.add("loaded");
    decodeFailureCount = 0;
  } catch {
    decodeFailureCount++;
  }
}

/**
 * Loads only while it is on screen and `isEnabled`, because each thumbnail costs airtime. An
 * instance shows one version, so give it that name as its key.
 */
export function Thumbnail({ stream, isEnabled }: { stream: Stream; isEnabled: boolean }) {
  const canvasRef = useRef<HTMLCanvasElement>(null);
  const isLoaded = useRef(false);
  useEffect(() => {
    if (!isEnabled) return;
    const canvas = canvasRef.current!;
    let isActive = true;
    let timer: number | undefined;
    let retryDelayMs = MIN_RETRY_DELAY_MS;
    const observeAfter = (delayMs: number) => {
      if (isActive) timer = setTimeout(() => observer.observe(canvas), delayMs);
    };
    const loadThumbnail = async () => {
      if (!isActive || !canDecodeThumbnails()) return;
      try {
        await drawThumbnail(canvas, await fetchBytes(`/hls${stream.versioned_name}/thumbnail.mp4`));
        isLoaded.current = true;
        if (isLive(stream)) observeAfter(LIVE_REFRESH_MS);
      } catch {
        observeAfter(retryDelayMs);
        retryDelayMs *= 2;
      }
    };
    const observer = new IntersectionObserver((entries) => {
      if (!entries.some((entry) => entry.isIntersecting)) return;
      observer.disconnect();
      taskQueue = taskQueue.then(loadThumbnail);
    });
    if (!isLoaded.current) observer.observe(canvas);
    else if (isLive(stream)) observeAfter(LIVE_REFRESH_MS);
    return () => {
      isActive = false;
      clearTimeout(timer);
      observer.disconnect();
    };
  }, [isEnabled]);
  return <canvas ref={canvasRef} />;
}
