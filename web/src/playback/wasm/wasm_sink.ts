import { sleep } from "../../common/async";
import type { MediaSink, MediaType, SinkStatus } from "../media_sink";
import { AudioClock } from "./audio_clock";
import { demuxFragment } from "./mp4_demuxer";
import { drawImage, WasmDecoder } from "./wasm_decoder";

const VIDEO_TIMESCALE = 90_000;
const AUDIO_TIMESCALE = 48_000;
const IDLE_DELAY_MS = 8;

interface Frame {
  position: number;
  isKeyFrame: boolean;
  data: ArrayBuffer;
}

/** Plays through WebAssembly decoders, a canvas and Web Audio. */
export class WasmSink implements MediaSink {
  readonly element = Object.assign(document.createElement("canvas"), { width: 0, height: 0 });
  /** Two layers decode at three times real time on one desktop core. */
  readonly maxLayerCount = 2;
  readonly #decoder = new WasmDecoder();
  readonly #clock = new AudioClock();
  #mediaType: MediaType = "video";
  #frames: Frame[] = [];
  /** The decoded frame that is shown next. */
  #nextPicture?: { position: number; image: Promise<ImageData> };
  #bufferEnd = 0;
  #isPaused = false;
  #isStreamEnded = false;
  #hasDecodeError = false;
  #isClosed = false;

  constructor() {
    this.#presentFrames().catch(() => (this.#hasDecodeError = true));
  }

  openStream(_: ArrayBuffer, mediaType: MediaType): Promise<void> {
    this.#mediaType = mediaType;
    return this.seekTo(0);
  }

  seekTo(position: number): Promise<void> {
    this.#frames = [];
    this.#nextPicture = undefined;
    this.#bufferEnd = position;
    this.#isStreamEnded = false;
    this.#clock.resetTo(position);
    return Promise.resolve();
  }

  async appendSegment(segment: ArrayBuffer): Promise<void> {
    const tracks = demuxFragment(segment);
    const video = this.#mediaType === "video" ? tracks.shift() : undefined;
    const [audio] = tracks;
    const mainTrack = video ?? audio;
    if (!mainTrack) throw new Error("the segment has no track");
    // A thinned segment has half of the usual frame rate.
    const samplesPerSecond = (video ? VIDEO_TIMESCALE : AUDIO_TIMESCALE) / mainTrack.sampleDuration;
    const start = mainTrack.decodeTime / mainTrack.sampleDuration / samplesPerSecond;
    video?.samples.forEach((data, index) =>
      this.#frames.push({
        position: start + index / samplesPerSecond,
        isKeyFrame: index === 0,
        data,
      }),
    );
    if (audio) this.#clock.addChunk(start, await this.#decoder.decodeAudio(audio.samples));
    this.#bufferEnd = start + mainTrack.samples.length / samplesPerSecond;
  }

  endStream(): void {
    this.#isStreamEnded = true;
  }

  getStatus(): SinkStatus {
    return {
      position: this.#clock.position,
      isPaused: this.#isPaused,
      isMuted: this.#clock.isMuted(),
      hasEnded: this.#isStreamEnded && this.#clock.position >= this.#bufferEnd,
      hasDecodeError: this.#hasDecodeError,
      resolution: Math.min(this.element.width, this.element.height),
    };
  }

  setPaused(isPaused: boolean): void {
    this.#isPaused = isPaused;
  }

  setMuted(isMuted: boolean): void {
    this.#clock.setMuted(isMuted);
  }

  close(): void {
    this.#isClosed = true;
    this.#decoder.close();
    this.#clock.close();
  }

  async #presentFrames(): Promise<void> {
    while (!this.#isClosed) {
      this.#clock.advancePosition(this.#isPaused ? this.#clock.position : this.#bufferEnd);
      const position = this.#clock.getAudiblePosition();
      const picture = (this.#nextPicture ??= this.#decodeNextFrame(position));
      if (picture && picture.position <= position) {
        this.#nextPicture = undefined;
        drawImage(this.element, await picture.image);
      } else {
        await sleep(IDLE_DELAY_MS);
      }
    }
  }

  /** Starts to decode the next frame, or a later key frame if that is already due. */
  #decodeNextFrame(position: number) {
    const skippedCount = this.#frames.findLastIndex(
      (frame) => frame.isKeyFrame && frame.position <= position,
    );
    this.#frames.splice(0, skippedCount);
    const frame = this.#frames.shift();
    if (!frame) return;
    const image = this.#decoder.decodeFrame(frame.data);
    // A seek can discard the picture before anything awaits it.
    image.catch(() => (this.#hasDecodeError = true));
    return { position: frame.position, image };
  }
}
