import type { DecodeRequest } from "./decoder_worker";

/** One VP9 decoder and one Opus decoder in a worker. */
export class WasmDecoder {
  readonly #worker = new Worker(new URL("./decoder_worker.ts", import.meta.url));
  readonly #replyHandlers: ((reply: unknown) => void)[] = [];

  constructor() {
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
    const reply = await new Promise((resolve) => this.#replyHandlers.push(resolve));
    if (reply === null) throw new Error("the WebAssembly decoder failed");
    return reply as Reply;
  }
}

export function drawImage(canvas: HTMLCanvasElement, image: ImageData): void {
  if (canvas.width !== image.width) canvas.width = image.width;
  if (canvas.height !== image.height) canvas.height = image.height;
  // WebKitGTK can leave a GPU-backed canvas blank. The option keeps the pixels in main memory.
  canvas.getContext("2d", { willReadFrequently: true })?.putImageData(image, 0, 0);
}
