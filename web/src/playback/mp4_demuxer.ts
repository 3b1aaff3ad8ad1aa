/** The samples of one track of a movie fragment. */
export interface TrackSamples {
  /** In the timescale of the track. */
  decodeTime: number;
  sampleDuration: number;
  samples: ArrayBuffer[];
}

const BOX_HEADER_SIZE = 8;

/** Returns the content of each child box of `parent` that has the four-character `type`. */
function findBoxes(parent: DataView<ArrayBuffer>, type: string): DataView<ArrayBuffer>[] {
  const boxes = [];
  for (let offset = 0; offset < parent.byteLength;) {
    const size = parent.getUint32(offset);
    const start = parent.byteOffset + offset;
    const content = new DataView(parent.buffer, start + BOX_HEADER_SIZE, size - BOX_HEADER_SIZE);
    if (String.fromCharCode(...new Uint8Array(parent.buffer, start + 4, 4)) === type) {
      boxes.push(content);
    }
    offset += size;
  }
  return boxes;
}

function findBox(parent: DataView<ArrayBuffer>, type: string): DataView<ArrayBuffer> {
  const [box] = findBoxes(parent, type);
  if (!box) throw new Error(`the MP4 fragment has no ${type} box`);
  return box;
}

/**
 * Returns the video track, then any audio track. It reads only the box layout of the gateway. A
 * stored segment can have several fragments, and the slice after the end of a feed has none.
 */
export function demuxFragment(file: ArrayBuffer): TrackSamples[] {
  const tracks: TrackSamples[] = [];
  for (const moof of findBoxes(new DataView(file), "moof")) {
    findBoxes(moof, "traf").forEach((traf, trackIndex) => {
      const trun = findBox(traf, "trun");
      let offset = moof.byteOffset - BOX_HEADER_SIZE + trun.getUint32(8);
      const { samples } = (tracks[trackIndex] ??= {
        decodeTime: Number(findBox(traf, "tfdt").getBigUint64(4)),
        sampleDuration: findBox(traf, "tfhd").getUint32(8),
        samples: [] as ArrayBuffer[],
      });
      for (let index = 0; index < trun.getUint32(4); index++)
        samples.push(file.slice(offset, (offset += trun.getUint32(16 + 4 * index))));
    });
  }
  return tracks;
}
