/** 0.4 s at 48 kHz: five splices in a segment, and one in a quarter. */
const SPLICE_INTERVAL = 19_200;
/** 10 ms at 48 kHz. A search of this far in each direction covers one period of 50 Hz. */
const SEARCH_LENGTH = 480;
const CROSSFADE_LENGTH = 960;
/** The correlation reads every fourth sample, since the low frequencies decide it. */
const CORRELATION_STRIDE = 4;

type Samples = Float32Array<ArrayBuffer>;

/**
 * Changes the duration of `channels` by 1 / `rate`, within SEARCH_LENGTH, and preserves the pitch:
 * it repeats or omits whole periods at a few splices (WSOLA). The first and the last samples are
 * unchanged, so consecutive results join. `rate` is between 0.9 and 1.1.
 */
export function stretchTime(channels: Samples[], rate: number): Samples[] {
  const inputLength = channels[0]!.length;
  const spliceCount = Math.floor(inputLength / SPLICE_INTERVAL);
  if (rate === 1 || spliceCount === 0) return channels;
  const totalShift = inputLength - inputLength / rate;
  // Between two splices, output sample i is input sample i + shift.
  const splices = [{ start: 0, shift: 0 }];
  for (let index = 1; index <= spliceCount; index++) {
    const start = Math.round(((inputLength / rate) * (index - 0.5)) / spliceCount);
    const nominalIndex = start + Math.round((totalShift * index) / spliceCount);
    const sourceIndex = start + splices.at(-1)!.shift;
    splices.push({ start, shift: findSimilarIndex(channels, sourceIndex, nominalIndex) - start });
  }
  const outputLength = inputLength - splices.at(-1)!.shift;
  return channels.map((input) => {
    const output = new Float32Array(outputLength);
    splices.forEach(({ start, shift }, index) => {
      const end = splices[index + 1]?.start ?? outputLength;
      output.set(input.subarray(start + shift, end + shift), start);
      const previousShift = splices[index - 1]?.shift ?? shift;
      for (let offset = 0; offset < CROSSFADE_LENGTH; offset++) {
        const difference = input[start + offset + previousShift]! - output[start + offset]!;
        output[start + offset]! += difference * (1 - offset / CROSSFADE_LENGTH);
      }
    });
    return output;
  });
}

/** Returns the index near `nominalIndex` whose waveform is most like that at `sourceIndex`. */
function findSimilarIndex(channels: Samples[], sourceIndex: number, nominalIndex: number): number {
  let [bestIndex, leastError] = [nominalIndex, Infinity];
  // The nearest candidates come first, so silence is stretched by exactly the rate.
  for (let step = 0; step <= 2 * SEARCH_LENGTH; step++) {
    const index = nominalIndex + (step % 2 ? -(step + 1) / 2 : step / 2);
    let error = 0;
    for (const samples of channels)
      for (let offset = 0; offset < CROSSFADE_LENGTH; offset += CORRELATION_STRIDE)
        error += (samples[sourceIndex + offset]! - samples[index + offset]!) ** 2;
    if (error < leastError) [bestIndex, leastError] = [index, error];
  }
  return bestIndex;
}
