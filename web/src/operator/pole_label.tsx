import { POLE_SPACING } from "./map_layout";

const FONT_PIXELS = 11;
const CHARACTER_PIXELS = 6.2;

/** Breaks `text` into lines of at most `maxLength` characters, after a separator if possible. */
function wrapText(text: string, maxLength: number): string[] {
  const line = `.{1,${maxLength}}`;
  const pattern = new RegExp(`${line}(?: |$)|.{1,${maxLength - 1}}[-_/]|${line}`, "gu");
  return text.match(pattern) ?? [];
}

interface PoleLabelProps {
  name: string;
  /** In pixels for each map unit. */
  scale: number;
  /** In map units. */
  markerRadius: number;
  isLocal: boolean;
}

/** Shortened names would look alike, so a name that does not fit waits for a closer zoom. */
export function PoleLabel({ name, scale, markerRadius, isLocal }: PoleLabelProps) {
  const fontSize = FONT_PIXELS / scale;
  const lines = wrapText(name, Math.max(2, Math.floor((POLE_SPACING * scale) / CHARACTER_PIXELS)));
  if (lines.length * fontSize > POLE_SPACING - 2 * markerRadius) return null;
  return (
    <text
      class="name"
      font-size={fontSize}
      y={markerRadius}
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
