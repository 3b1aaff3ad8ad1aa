import type { RefObject } from "preact";
import { useEffect, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { useObservable } from "../common/observable";

/** An iPhone has no Fullscreen API, and only a video element can fill its screen. */
interface IphoneVideo {
  webkitEnterFullscreen?(): void;
  webkitExitFullscreen?(): void;
}

/** Where no facility for full screen works, `isExpanded` asks the caller to fill the window. */
export function useFullscreen(viewport: RefObject<HTMLElement>, element?: HTMLElement) {
  const [isExpanded, setExpanded] = useState(false);
  const video = element as IphoneVideo | undefined;
  const announcements = useObservable(getChannel().announcements);
  const hasAnnouncements = announcements.length > 0;
  // The iPhone's own player would hide them.
  useEffect(() => {
    if (hasAnnouncements && !document.fullscreenEnabled) video?.webkitExitFullscreen?.();
  }, [hasAnnouncements]);

  const toggleFullscreen = async () => {
    try {
      if (isExpanded) setExpanded(false);
      else if (document.fullscreenElement) await document.exitFullscreen();
      else if (document.fullscreenEnabled) await viewport.current?.requestFullscreen();
      else if (video?.webkitEnterFullscreen && !hasAnnouncements) video.webkitEnterFullscreen();
      else setExpanded(true);
    } catch {
      setExpanded(true);
    }
  };
  return { isExpanded, toggleFullscreen: () => void toggleFullscreen() };
}
