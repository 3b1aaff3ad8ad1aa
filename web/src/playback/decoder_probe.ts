import { TimeoutError } from "../common/async";
import type { SinkFactory } from "./media_sink";
import { MseSink } from "./mse_sink";
import { drawNativePicture } from "./picture_decoder";
// Six four-layer frames, 360 lines at the top, that turn from red to green.
// See docs/reference/gateway.md.
import probeUrl from "./probe.mp4?inline";
import { WasmDecoder } from "./wasm/wasm_decoder";
import { WasmSink } from "./wasm/wasm_sink";

const PROBE_RESOLUTION = 360;
const PROBE_POSITION = 0.15;

/** Resolves to true if the browser shows the top layer of an inter frame, in the right colour. */
async function probeNativeDecoder(): Promise<boolean> {
  if (!MseSink.isSupported()) return false;
  const probe = Uint8Array.from(atob(probeUrl.split(",")[1]!), (byte) => byte.charCodeAt(0));
  const canvas = document.createElement("canvas");
  const isGreen = ([red = 0, green = 0]: Uint8ClampedArray) => green > 200 && red < 60;
  const isDrawn = await drawNativePicture(canvas, probe.buffer, "video", PROBE_POSITION, isGreen);
  return isDrawn && canvas.height === PROBE_RESOLUTION;
}

let probeResult: Promise<boolean> | undefined;

/** Runs the probe once. After a timeout the next call tries again, since a tap may be what it lacked. */
export function canDecodeNatively(): Promise<boolean> {
  return (probeResult ??= probeNativeDecoder().catch((error: unknown) => {
    if (error instanceof TimeoutError) probeResult = undefined;
    return false;
  }));
}

/** Resolves to the sinks that this browser has, the best first. */
export async function listSinkFactories(): Promise<SinkFactory[]> {
  const factories: SinkFactory[] = [];
  if (await canDecodeNatively()) factories.push(() => new MseSink());
  if (WasmDecoder.isSupported()) factories.push(() => new WasmSink());
  // The base layer alone is ordinary VP9.
  if (MseSink.isSupported()) factories.push(() => new MseSink(1));
  return factories;
}
