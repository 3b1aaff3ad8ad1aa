import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { useObservable } from "../common/observable";

/** The operator's safety announcements, as plain text. */
export function Announcements() {
  const announcements = useObservable(getChannel().announcements);
  const box = useRef<HTMLDivElement>(null);
  const shownIds = useRef<string[]>([]);
  const [hasMoreText, setHasMoreText] = useState(false);
  const measureOverflow = () => {
    const { scrollHeight, scrollTop, clientHeight } = box.current!;
    setHasMoreText(scrollHeight - scrollTop - clientHeight > 1);
  };

  useLayoutEffect(() => {
    const index = announcements.findIndex(({ id }) => !shownIds.current.includes(id));
    shownIds.current = announcements.map(({ id }) => id);
    const newText = box.current!.children[index] as HTMLElement | undefined;
    if (newText) box.current!.scrollTop = newText.offsetTop;
    measureOverflow();
  }, [announcements]);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(measureOverflow);
    observer.observe(box.current!);
    return () => observer.disconnect();
  }, []);

  return (
    <div class="announcements" role="alert" ref={box} onScroll={measureOverflow}>
      {announcements.map(({ id, text }) => (
        <p key={id} dir="auto">
          {text}
        </p>
      ))}
      {hasMoreText && (
        <div class="more-text">
          <button onClick={() => box.current!.scrollBy(0, box.current!.clientHeight * 0.7)}>
            More ▾
          </button>
        </div>
      )}
    </div>
  );
}
