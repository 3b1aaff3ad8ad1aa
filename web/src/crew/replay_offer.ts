import { drawThumbnail } from "../attendee/thumbnail";
import { fetchBytes, type Stream } from "../common/api";
import { withTimeout } from "../common/async";
import type { Credential } from "./credential";
import { callPole } from "./crew_client";

/** 2,200 bytes, which is kMaxOfferPictureSize, in base64. */
const MAX_PICTURE_LENGTH = 2932;
const PICTURE_TIMEOUT_MS = 3000;

/** Returns the first frame of `replay` in base64, at the best size and quality that fits. */
async function encodePicture(replay: Stream): Promise<string | undefined> {
  const frame = document.createElement("canvas");
  await drawThumbnail(frame, await fetchBytes(`/hls${replay.versioned_name}/thumbnail.mp4`));
  if (!frame.classList.contains("loaded")) return;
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

/** Prompts the viewers of `feed` to watch `replay`. */
export async function offerReplay(credential: Credential, replay: Stream, feed: Stream) {
  const picture = await withTimeout(encodePicture(replay), PICTURE_TIMEOUT_MS).catch(console.warn);
  await callPole(credential, "offer", { name: replay.versioned_name, feed: feed.name, picture });
}
