interface SeekBarProps {
  position: number;
  endPosition: number;
  /** What a screen reader says in place of the number. */
  valueText: string;
  /** Reports the position under the pointer, and undefined when the drag has ended. */
  onDrag: (position: number | undefined) => void;
  onSeek: (position: number) => void;
}

/**
 * The range input serves keyboards and screen readers. Its parent handles pointers, because a range
 * input seeks when a scroll starts on it, and reports no end of a drag that left its value as it was.
 */
export function SeekBar({ position, endPosition, valueText, onDrag, onSeek }: SeekBarProps) {
  const getPointerPosition = (event: { clientX: number; currentTarget: Element }) => {
    const { left, width } = event.currentTarget.getBoundingClientRect();
    return endPosition * Math.max(0, Math.min((event.clientX - left) / width, 1));
  };
  return (
    <div
      class="seek-area"
      onPointerDown={(event) => {
        if (event.button === 0) event.currentTarget.setPointerCapture(event.pointerId);
      }}
      onPointerMove={(event) => {
        if (event.currentTarget.hasPointerCapture(event.pointerId)) {
          onDrag(getPointerPosition(event));
        }
      }}
      onPointerUp={(event) => {
        if (event.currentTarget.hasPointerCapture(event.pointerId)) {
          onSeek(getPointerPosition(event));
        }
      }}
      onLostPointerCapture={() => onDrag(undefined)}
    >
      <input
        class="seek-bar"
        type="range"
        aria-label="Position"
        aria-valuetext={valueText}
        step="any"
        max={endPosition}
        value={position}
        style={{ "--progress": `${(100 * position) / (endPosition || 1)}%` }}
        onChange={(event) => onSeek(event.currentTarget.valueAsNumber)}
      />
    </div>
  );
}
