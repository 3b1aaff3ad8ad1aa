const SAMPLE_RATE = 48_000;

interface AudioChunk {
  position: number;
  buffer: AudioBuffer;
  source?: AudioBufferSourceNode;
}

/**
 * Plays decoded audio and derives the playback position from it, so that the picture cannot drift
 * from the sound. While the autoplay policy blocks the sound, the position follows the page's clock.
 */
export class AudioClock {
  position = 0;
  readonly #context = new AudioContext({ sampleRate: SAMPLE_RATE });
  readonly #volume = new GainNode(this.#context);
  #isMuted = false;
  #chunks: AudioChunk[] = [];
  /** The context's time minus the position, while sound is scheduled. */
  #timeOffset?: number;
  #advancedAt = performance.now();

  constructor() {
    // An iPhone's silent switch mutes Web Audio in any other type of audio session.
    const { audioSession } = navigator as { audioSession?: { type: string } };
    if (audioSession) audioSession.type = "playback";
    this.#volume.connect(this.#context.destination);
  }

  addChunk(position: number, channels: Float32Array<ArrayBuffer>[]): void {
    const buffer = this.#context.createBuffer(channels.length, channels[0]!.length, SAMPLE_RATE);
    channels.forEach((samples, channel) => buffer.copyToChannel(samples, channel));
    this.#chunks.push({ position, buffer });
  }

  resetTo(position: number): void {
    this.#stopSound();
    this.#chunks = [];
    this.position = position;
  }

  /** Advances the position by the time since the previous call, but not past `limit`. */
  advancePosition(limit: number): void {
    const now = performance.now();
    const unlimitedPosition =
      this.#timeOffset === undefined
        ? this.position + (now - this.#advancedAt) / 1000
        : this.#context.currentTime - this.#timeOffset;
    this.#advancedAt = now;
    this.position = Math.min(unlimitedPosition, limit);
    this.#chunks = this.#chunks.filter(
      (chunk) => chunk.position + chunk.buffer.duration > this.position,
    );
    if (this.position < limit && this.#context.state === "running") this.#scheduleSound();
    else this.#stopSound();
  }

  /** Returns the position of the sound that leaves the speaker now. */
  getAudiblePosition(): number {
    return this.position - (this.#timeOffset === undefined ? 0 : this.#context.outputLatency || 0);
  }

  isMuted(): boolean {
    return this.#isMuted || this.#context.state !== "running";
  }

  setMuted(isMuted: boolean): void {
    this.#isMuted = isMuted;
    this.#volume.gain.value = isMuted ? 0 : 1;
    // If autoplay is blocked, the promise stays pending, and close() rejects it.
    if (!isMuted) this.#context.resume().catch(() => {});
  }

  close(): void {
    if (this.#context.state !== "closed") void this.#context.close();
  }

  #scheduleSound(): void {
    // A whole number of samples, so that consecutive chunks join without interpolation.
    this.#timeOffset ??=
      Math.floor((this.#context.currentTime - this.position) * SAMPLE_RATE) / SAMPLE_RATE;
    for (const chunk of this.#chunks.filter(({ source }) => !source)) {
      const startPosition = Math.max(chunk.position, this.position);
      chunk.source = new AudioBufferSourceNode(this.#context, { buffer: chunk.buffer });
      chunk.source.connect(this.#volume);
      chunk.source.start(
        Math.max(0, startPosition + this.#timeOffset),
        startPosition - chunk.position,
      );
    }
  }

  #stopSound(): void {
    this.#timeOffset = undefined;
    for (const chunk of this.#chunks) {
      chunk.source?.stop();
      chunk.source = undefined;
    }
  }
}
