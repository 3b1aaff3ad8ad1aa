import { SEGMENT_SECONDS } from "../../common/api";
import { sleep } from "../../common/async";
import type { MediaSink, MediaType, SinkStatus } from "../media_sink";
import { AudioClock } from "./audio_clock";
import { demuxFragment } from "../mp4_demuxer";
import { stretchTime } from "./time_stretch";
import { drawImage, WasmDecoder } from "./wasm_decoder";

const VIDEO_TIMESCALE = 90_000;
const AUDIO_TIMESCALE = 48_000;
const IDLE_DELAY_MS = 8;

interface Frame {
  position: number;
  isKeyFrame: boolean;
  data: ArrayBuffer;
}

/** From `time` on the clock, the stream plays from `position` at `rate`. */
interface RateSpan {
  time: number;
  position: number;
  rate: number;
}

/**
 * Plays through WebAssembly decoders, a canvas and Web Audio. The positions of the clock, the frames
 * and the buffer's end are in playing time, which equals the stream's until a rate differs from 1.
 */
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
  /** The playing time minus the stream's time, at the end of the buffer. */
  #timeShift = 0;
  #rateSpans: RateSpan[] = [];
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
    this.#timeShift = 0;
    this.#rateSpans = [];
    this.#isStreamEnded = false;
    this.#clock.resetTo(position);
    return Promise.resolve();
  }

  async appendSegment(segment: ArrayBuffer, rate = 1, seconds = SEGMENT_SECONDS): Promise<void> {
    const tracks = demuxFragment(segment);
    const video = this.#mediaType === "video" ? tracks.shift() : undefined;
    const [audio] = tracks;
    const mainTrack = video ?? audio;
    if (!mainTrack && seconds < SEGMENT_SECONDS) return;
    if (!mainTrack) throw new Error("the segment has no track");
    // A thinned segment has half of the usual frame rate.
    const samplesPerSecond = (video ? VIDEO_TIMESCALE : AUDIO_TIMESCALE) / mainTrack.sampleDuration;
    const position = mainTrack.decodeTime / mainTrack.sampleDuration / samplesPerSecond;
    const duration = mainTrack.samples.length / samplesPerSecond;
    const time = position + this.#timeShift;
    let playTime = duration / rate;
    if (audio) {
      const channels = await this.#decoder.decodeAudio(audio.samples);
      const stretched = stretchTime(channels, rate);
      playTime = duration * (stretched[0]!.length / channels[0]!.length);
      this.#clock.addChunk(time, stretched);
    }
    const startsSegment = position % SEGMENT_SECONDS === 0;
    const actualRate = duration / playTime;
    video?.samples.forEach((data, index) => {
      const frameTime = time + index / samplesPerSecond / actualRate;
      this.#frames.push({ position: frameTime, isKeyFrame: index === 0 && startsSegment, data });
    });
    this.#rateSpans.push({ time, position, rate: actualRate });
    this.#timeShift += playTime - duration;
    this.#bufferEnd = time + playTime;
  }

  endStream(): void {
    this.#isStreamEnded = true;
  }

  getStatus(): SinkStatus {
    return {
      position: this.#getStreamPosition(),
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

  #getStreamPosition(): number {
    const time = this.#clock.position;
    while (time >= (this.#rateSpans[1]?.time ?? Infinity)) this.#rateSpans.shift();
    const [span] = this.#rateSpans;
    return span ? span.position + (time - span.time) * span.rate : time;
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
