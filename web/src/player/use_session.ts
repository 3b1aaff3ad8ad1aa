import { useEffect, useState } from "preact/hooks";
import { settings } from "../common/settings";
import { canDecodeNatively } from "../playback/decoder_probe";
import { MseSink } from "../playback/mse_sink";
import { Session, type SessionStatus } from "../playback/session";
import { WasmSink } from "../playback/wasm/wasm_sink";

const STATUS_INTERVAL_MS = 100;

export interface Playback {
  session: Session;
  status: SessionStatus;
}

/** Plays `name` while the component is mounted. */
export function useSession(name: string): Playback | undefined {
  const [playback, setPlayback] = useState<Playback>();
  const [hasNativeDecoderFailed, setNativeDecoderFailed] = useState(false);
  useEffect(() => {
    const started = canDecodeNatively().then((hasPassedProbe) => {
      const sink = hasPassedProbe && !hasNativeDecoderFailed ? new MseSink() : new WasmSink();
      const session = new Session(name, sink);
      const publishStatus = () => {
        const status = session.pollStatus();
        if (status.phase === "undecodable") setNativeDecoderFailed(true);
        setPlayback({ session, status });
      };
      const removeListener = settings.addListener(({ isMuted }) => sink.setMuted(isMuted));
      publishStatus();
      return { session, removeListener, timer: setInterval(publishStatus, STATUS_INTERVAL_MS) };
    });
    return () =>
      void started.then(({ session, removeListener, timer }) => {
        removeListener();
        clearInterval(timer);
        session.close();
      });
  }, [name, hasNativeDecoderFailed]);
  return playback;
}
