import { fetchBytes } from "../common/api";
import { sleep, waitForEvent } from "../common/async";
import { MseSink } from "./mse_sink";
// Six four-layer frames, 360 lines at the top, that turn from red to green. See docs/gateway.md.
import probeUrl from "./probe.mp4";

const PROBE_TIMEOUT_MS = 3000;
const PROBE_RESOLUTION = 360;
const PROBE_POSITION = 0.15;

/** Resolves to true if `sink` shows the top layer of an inter frame, in the right colour. */
async function decodeProbe(sink: MseSink, probe: ArrayBuffer): Promise<boolean> {
  const video = sink.element;
  // WebKitGTK fails a seek that precedes the first decoded frame.
  await Promise.all([waitForEvent(video, "loadeddata"), sink.openStream(probe, "video")]);
  sink.endStream();
  video.currentTime = PROBE_POSITION;
  await waitForEvent(video, "seeked");
  const context = document.createElement("canvas").getContext("2d")!;
  context.drawImage(video, 0, 0, 1, 1);
  const [red = 0, green = 0] = context.getImageData(0, 0, 1, 1).data;
  return sink.getStatus().resolution === PROBE_RESOLUTION && green > 200 && red < 60;
}

async function probeNativeDecoder(): Promise<boolean> {
  if (!MseSink.isSupported()) return false;
  const { body } = await fetchBytes(probeUrl);
  // A hidden page decodes nothing, and gets no animation frames.
  await new Promise(requestAnimationFrame);
  const sink = new MseSink();
  const isDecoded = decodeProbe(sink, body).catch(() => false);
  const timeout = sleep(PROBE_TIMEOUT_MS).then(() => false);
  return Promise.race([isDecoded, timeout]).finally(() => sink.close());
}

let probeResult: Promise<boolean> | undefined;

/** Runs the probe once. If it cannot be fetched, the next call tries again. */
export function canDecodeNatively(): Promise<boolean> {
  probeResult ??= probeNativeDecoder().catch(() => {
    probeResult = undefined;
    return true;
  });
  return probeResult;
}
