import { useLayoutEffect, useRef, useState } from "preact/hooks";

/** A press that moves less is a click. */
const MIN_DRAG_PIXELS = 4;

/** Scrolls `viewport` with the mouse until its button is released. Touch scrolls natively. */
function trackDrag(viewport: HTMLElement, start: MouseEvent): void {
  if (start.button !== 0 || start.target === viewport) return;
  // Otherwise a pole under the pointer would get the focus, which selects it.
  start.preventDefault();
  (document.activeElement as HTMLElement | null)?.blur();
  const { scrollLeft, scrollTop } = viewport;
  const listeners = new AbortController();
  const options = { signal: listeners.signal, capture: true };
  let isDragging = false;
  const panViewport = ({ clientX, clientY }: MouseEvent) => {
    const [x, y] = [clientX - start.clientX, clientY - start.clientY];
    isDragging ||= Math.hypot(x, y) >= MIN_DRAG_PIXELS;
    if (isDragging) viewport.scrollTo(scrollLeft - x, scrollTop - y);
  };
  addEventListener("mousemove", panViewport, options);
  addEventListener("click", (event) => isDragging && event.stopPropagation(), options);
  addEventListener("mouseup", () => setTimeout(() => listeners.abort()), options);
}

/** Measures a scrolling element, and lets the mouse pan it. */
export function useViewport() {
  const viewportRef = useRef<HTMLDivElement>(null);
  const [size, setSize] = useState({ width: 1, height: 1 });
  useLayoutEffect(() => {
    const viewport = viewportRef.current!;
    const observer = new ResizeObserver(([entry]) => setSize(entry!.contentRect));
    observer.observe(viewport);
    viewport.onmousedown = (event) => trackDrag(viewport, event);
    return () => observer.disconnect();
  }, []);
  return { viewportRef, size };
}
