import {
  CAMERA_BOX,
  MARKER_BOX,
  overlapsAny,
  POLE_SPACING,
  translateBox,
  type Box,
} from "./map_layout";
import type { Position } from "./site";

const FONT_PIXELS = 11;
const CHARACTER_PIXELS = 6.2;

/** Breaks `text` into lines of at most `maxLength` characters, after a separator if possible. */
function wrapText(text: string, maxLength: number): string[] {
  const line = `.{1,${maxLength}}`;
  const pattern = new RegExp(`${line}(?: |$)|.{1,${maxLength - 1}}[-_/]|${line}`, "gu");
  return text.match(pattern) ?? [];
}

export interface NamedMarker {
  id: string;
  name: string;
  position: Position;
  isCamera: boolean;
}

/** In map units. */
interface Label {
  lines: string[];
  fontSize: number;
  /** From the marker's centre to the first line. */
  offset: number;
}

/**
 * Returns the labels that are wholly legible, by node ID. Shortened or partly covered names would
 * look alike, so the others wait for a closer zoom. An earlier marker's name has priority.
 * `scale` is in pixels for each map unit, and `poleRadius` in map units.
 */
export function layOutLabels(
  markers: NamedMarker[],
  scale: number,
  poleRadius: number,
): Map<string, Label> {
  const fontSize = FONT_PIXELS / scale;
  const maxLength = Math.max(2, Math.floor((POLE_SPACING * scale) / CHARACTER_PIXELS));
  const occupied = markers.map(({ position, isCamera }) =>
    translateBox(isCamera ? CAMERA_BOX : MARKER_BOX, position),
  );
  const labels = new Map<string, Label>();
  for (const { id, name, position, isCamera } of markers) {
    const offset = isCamera ? 15 : poleRadius;
    const lines = wrapText(name, maxLength);
    const height = lines.length * fontSize;
    const halfWidth =
      (Math.max(0, ...lines.map((line) => line.trim().length)) * CHARACTER_PIXELS) / scale / 2;
    const box: Box = translateBox([-halfWidth, offset, halfWidth, offset + height], position);
    if (height > POLE_SPACING - 2 * offset || overlapsAny(box, occupied)) continue;
    occupied.push(box);
    labels.set(id, { lines, fontSize, offset });
  }
  return labels;
}

export function PoleLabel({ lines, fontSize, offset, isLocal }: Label & { isLocal: boolean }) {
  return (
    <text
      class="name"
      font-size={fontSize}
      y={offset}
      text-decoration={isLocal ? "underline" : "none"}
    >
      {lines.map((line) => (
        <tspan x="0" dy="1em">
          {line}
        </tspan>
      ))}
    </text>
  );
}
