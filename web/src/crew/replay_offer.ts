import { drawThumbnail } from "../attendee/thumbnail";
import { fetchBytes, type Stream } from "../common/api";
import { withTimeout } from "../common/async";
import type { Credential } from "./credential";
import { callPole } from "./crew_client";

/** 2,200 bytes, which is kMaxOfferPictureSize, in base64. */
const MAX_PICTURE_LENGTH = 2932;
const PICTURE_TIMEOUT_MS = 3000;

/** Returns a copy of the picture that the player's `element` shows now. */
export function captureFrame(element?: HTMLElement): HTMLCanvasElement | undefined {
  if (!(element instanceof HTMLVideoElement) || element.videoWidth === 0) return;
  const size = { width: element.videoWidth, height: element.videoHeight };
  const frame = Object.assign(document.createElement("canvas"), size);
  frame.getContext("2d", { willReadFrequently: true })!.drawImage(element, 0, 0);
  return frame;
}

async function loadFirstFrame(replay: Stream): Promise<HTMLCanvasElement | undefined> {
  const frame = document.createElement("canvas");
  await drawThumbnail(frame, await fetchBytes(`/hls${replay.versioned_name}/thumbnail.mp4`));
  return frame.classList.contains("loaded") ? frame : undefined;
}

/** Returns `frame` in base64, at the best size and quality that fits. */
function encodePicture(frame: HTMLCanvasElement): string | undefined {
  for (const width of [160, 112, 64]) {
    const height = Math.round((width * frame.height) / frame.width);
    const canvas = Object.assign(document.createElement("canvas"), { width, height });
    canvas.getContext("2d")!.drawImage(frame, 0, 0, width, height);
    for (const quality of [0.7, 0.5, 0.3]) {
      // Safari encodes no WebP, and returns a PNG file instead.
      for (const type of ["image/webp", "image/jpeg"]) {
        const [header, picture] = canvas.toDataURL(type, quality).split(",");
        if (header!.includes(type) && picture!.length <= MAX_PICTURE_LENGTH) return picture;
      }
    }
  }
}

/** Prompts the viewers of `feed` to watch `replay`, with `frame` or else its first picture. */
export async function offerReplay(
  credential: Credential,
  replay: Stream,
  feed: Stream,
  frame?: HTMLCanvasElement,
) {
  const source =
    frame ?? (await withTimeout(loadFirstFrame(replay), PICTURE_TIMEOUT_MS).catch(console.warn));
  const picture = source ? encodePicture(source) : undefined;
  await callPole(credential, "offer", { name: replay.versioned_name, feed: feed.name, picture });
}
