import { useEffect, useState } from "preact/hooks";
import { getChannel } from "../channel/channel";
import { settings } from "../common/settings";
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
  useEffect(() => {
    let isMounted = true;
    let stopSession: (() => void) | undefined;
    void Promise.all([listSinkFactories(), waitForIndex()]).then(([sinkFactories]) => {
      if (!isMounted) return;
      const session = new Session(name, getChannel(), sinkFactories);
      const publishStatus = () => setPlayback({ session, status: session.pollStatus() });
      const removeListener = settings.addListener(({ isMuted }) => session.setMuted(isMuted));
      const timer = setInterval(publishStatus, STATUS_INTERVAL_MS);
      publishStatus();
      stopSession = () => {
        removeListener();
        clearInterval(timer);
        session.close();
      };
    });
    return () => {
      isMounted = false;
      stopSession?.();
    };
  }, [name]);
  return playback;
}
