import { useEffect, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { settings } from "../common/settings";
import { tappedCard } from "../common/tapped_card";
import { waitForIndex } from "../copies/copy_store";
import { listSinkFactories } from "../playback/decoder_probe";
import { Session, type SessionStatus } from "../playback/session";

const STATUS_INTERVAL_MS = 100;

export interface Playback {
  session: Session;
  status: SessionStatus;
}

/** Plays `name` while the component is mounted. */
export function useSession(name: string): Playback | undefined {
  const [playback, setPlayback] = useState<Playback>();
  // Rises with a restoration from the back/forward cache, and with a tap on this name's card.
  const [restartCount, setRestartCount] = useState(0);
  useEffect(() => {
    let isMounted = true;
    let stopSession: (() => void) | undefined;
    void Promise.all([listSinkFactories(), waitForIndex()]).then(([sinkFactories]) => {
      if (!isMounted) return;
      const session = new Session(name, getChannel(), sinkFactories);
      const publishStatus = () => setPlayback({ session, status: session.pollStatus() });
      const removeListener = settings.addListener(({ isMuted, isSoundOnly }) => {
        session.setMuted(isMuted);
        session.setSoundOnly(isSoundOnly);
      });
      const openingTap = tappedCard.value;
      const removeTapListener = tappedCard.addListener((stream) => {
        if (stream !== openingTap && stream?.name === name && !session.isShowing(stream))
          setRestartCount(restartCount + 1);
      });
      const timer = setInterval(publishStatus, STATUS_INTERVAL_MS);
      publishStatus();
      stopSession = () => {
        removeListener();
        removeTapListener();
        clearInterval(timer);
        session.close();
      };
    });
    const endPlayback = () => {
      isMounted = false;
      stopSession?.();
      removeEventListener("pagehide", handlePageHide);
    };
    // A pole takes a connection that just closes for a roam, and would not count its session.
    const handlePageHide = () => {
      endPlayback();
      addEventListener("pageshow", () => setRestartCount(restartCount + 1), { once: true });
    };
    addEventListener("pagehide", handlePageHide);
    return endPlayback;
  }, [name, restartCount]);
  return playback;
}
