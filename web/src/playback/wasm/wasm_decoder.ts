import { withTimeout } from "../../common/async";
import type { DecodeRequest } from "./decoder_worker";

/** The first request also downloads the decoder. */
const REPLY_TIMEOUT_MS = 20_000;

/** One VP9 decoder and one Opus decoder in a worker. */
export class WasmDecoder {
  readonly #worker = new Worker(new URL("./decoder_worker.ts", import.meta.url));
  readonly #replyHandlers: ((reply: unknown) => void)[] = [];

  #hasFailed = false;

  static isSupported(): boolean {
    return "WebAssembly" in window && "Worker" in window;
  }

  constructor() {
    this.#worker.onerror = (event) => {
      event.preventDefault();
      this.#hasFailed = true;
      for (const handleReply of this.#replyHandlers.splice(0)) handleReply(null);
    };
    this.#worker.onmessage = ({ data }) => this.#replyHandlers.shift()?.(data);
  }

  decodeFrame(frame: ArrayBuffer): Promise<ImageData> {
    return this.#sendRequest({ frame });
  }

  /** Resolves to the samples of each channel. */
  decodeAudio(packets: ArrayBuffer[]): Promise<Float32Array<ArrayBuffer>[]> {
    return this.#sendRequest({ packets });
  }

  close(): void {
    this.#worker.terminate();
  }

  async #sendRequest<Reply>(request: DecodeRequest): Promise<Reply> {
    this.#worker.postMessage(request);
    const pendingReply = new Promise((resolve) => this.#replyHandlers.push(resolve));
    const reply = this.#hasFailed ? null : await withTimeout(pendingReply, REPLY_TIMEOUT_MS);
    if (reply === null) throw new Error("the WebAssembly decoder failed");
    return reply as Reply;
  }
}

/** Throws if the browser denies a drawing context, as iOS does when it is short of memory. */
export function drawImage(canvas: HTMLCanvasElement, image: ImageData): void {
  if (canvas.width !== image.width) canvas.width = image.width;
  if (canvas.height !== image.height) canvas.height = image.height;
  // WebKitGTK can leave a GPU-backed canvas blank. The option keeps the pixels in main memory.
  canvas.getContext("2d", { willReadFrequently: true })!.putImageData(image, 0, 0);
}
