import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { useObservable } from "../common/observable";

/** The height of the buttons that cover the box's first and last line while it scrolls. */
const BUTTON_HEIGHT_PIXELS = 40;

/** The operator's safety announcements, as plain text, the newest first. */
export function Announcements() {
  const announcements = useObservable(getChannel().announcements);
  const box = useRef<HTMLDivElement>(null);
  const shownIds = useRef<string[]>([]);
  const [hasMoreText, setHasMoreText] = useState(false);
  const [isScrolled, setScrolled] = useState(false);
  const measureOverflow = () => {
    const { scrollHeight, scrollTop, clientHeight } = box.current!;
    setHasMoreText(scrollHeight - scrollTop - clientHeight > 1);
    setScrolled(scrollTop > 0);
  };
  const showMore = () => {
    const step = box.current!.clientHeight - 2 * BUTTON_HEIGHT_PIXELS;
    box.current!.scrollBy(0, Math.max(step, BUTTON_HEIGHT_PIXELS / 2));
  };

  useLayoutEffect(() => {
    const index = announcements.findIndex(({ id }) => !shownIds.current.includes(id));
    shownIds.current = announcements.map(({ id }) => id);
    const newText = box.current!.querySelectorAll("p")[index];
    if (newText) box.current!.scrollTop = newText.offsetTop - BUTTON_HEIGHT_PIXELS;
    measureOverflow();
  }, [announcements]);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(measureOverflow);
    observer.observe(box.current!);
    return () => observer.disconnect();
  }, []);

  return (
    <div class="announcements" role="alert" ref={box} onScroll={measureOverflow}>
      {isScrolled && (
        <div class="newest-text">
          <button onClick={() => (box.current!.scrollTop = 0)}>
            ▴ Newest: {announcements[0]?.text}
          </button>
        </div>
      )}
      {announcements.map(({ id, text }) => (
        <p key={id} dir="auto">
          {text}
        </p>
      ))}
      {hasMoreText && (
        <div class="more-text">
          <button onClick={showMore}>More ▾</button>
        </div>
      )}
    </div>
  );
}
