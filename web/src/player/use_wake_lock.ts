import { useEffect } from "preact/hooks";

/** Keeps the screen on while `isActive`. Browsers offer the wake lock only under HTTPS. */
export function useWakeLock(isActive: boolean): void {
  useEffect(() => {
    if (!isActive || !("wakeLock" in navigator)) return;
    // The request is rejected when the battery is low.
    const requestLock = async () => await navigator.wakeLock.request("screen");
    const lock = requestLock().catch(() => undefined);
    return () => void lock.then((sentinel) => sentinel?.release()).catch(console.warn);
  }, [isActive]);
}
