import { useEffect, useState, type Inputs } from "preact/hooks";
import { sleep } from "./async";

/** Calls `load` every `intervalMs` while the page is visible. An error keeps the previous value. */
export function usePolling<Value>(load: () => Promise<Value>, intervalMs: number, inputs: Inputs) {
  const [state, setState] = useState<{ value?: Value; error?: unknown }>({});
  useEffect(() => {
    let isActive = true;
    async function pollUntilInactive() {
      while (isActive) {
        const update = await load().then(
          (value) => ({ value, error: undefined }),
          (error: unknown) => ({ error }),
        );
        if (isActive) setState((previous) => ({ ...previous, ...update }));
        await sleep(intervalMs);
        // A hidden page gets no animation frames.
        await new Promise(requestAnimationFrame);
      }
    }
    void pollUntilInactive();
    return () => (isActive = false);
  }, [intervalMs, ...inputs]);
  return state;
}
