import { sleep, waitForEvent, withTimeout } from "../common/async";
import type { MediaType } from "./media_sink";
import { MseSink } from "./mse_sink";

const DECODE_TIMEOUT_MS = 3000;
/** A frame can reach drawImage() a moment after its event. Until then it draws black or an older one. */
const DRAW_ATTEMPT_COUNT = 10;
const DRAW_RETRY_DELAY_MS = 50;

async function showFrame(sink: MseSink, file: ArrayBuffer, mediaType: MediaType, position: number) {
  const video = sink.element;
  video.muted = true;
  // iOS loads no data until play() is called, which it allows for a muted video.
  const opened = sink.openStream(file, mediaType).then(() => void video.play().catch(() => {}));
  // WebKitGTK fails a seek that precedes the first decoded frame.
  await Promise.all([waitForEvent(video, "loadeddata"), opened]);
  video.pause();
  if (position === 0) return;
  sink.endStream();
  video.currentTime = position;
  await waitForEvent(video, "seeked");
}

function hasNonBlackPixel(pixels: Uint8ClampedArray): boolean {
  return pixels.some((value, index) => value > 0 && index % 4 < 3);
}

/**
 * Draws the frame of the fMP4 `file` at `position` with the browser's own decoder, and resolves to
 * whether its RGBA pixels satisfy `isExpected`.
 */
export async function drawNativePicture(
  canvas: HTMLCanvasElement,
  file: ArrayBuffer,
  mediaType: MediaType,
  position = 0,
  isExpected = hasNonBlackPixel,
): Promise<boolean> {
  // A hidden page decodes nothing, and gets no animation frames.
  await new Promise(requestAnimationFrame);
  const sink = new MseSink();
  try {
    await withTimeout(showFrame(sink, file, mediaType, position), DECODE_TIMEOUT_MS);
    Object.assign(canvas, { width: sink.element.videoWidth, height: sink.element.videoHeight });
    // WebKitGTK can leave a GPU-backed canvas blank. The option keeps the pixels in main memory.
    const context = canvas.getContext("2d", { willReadFrequently: true })!;
    for (let attempt = 0; attempt < DRAW_ATTEMPT_COUNT; attempt++) {
      context.drawImage(sink.element, 0, 0);
      const { data } = context.getImageData(0, 0, canvas.width, canvas.height);
      if (isExpected(data)) return true;
      await sleep(DRAW_RETRY_DELAY_MS);
    }
    return false;
  } finally {
    sink.close();
  }
}
