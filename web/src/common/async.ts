export function sleep(milliseconds: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** Resolves at the next `type` event of `target`, and rejects at its next "error" event. */
export function waitForEvent(target: EventTarget, type: string): Promise<void> {
  const listeners = new AbortController();
  return new Promise<void>((resolve, reject) => {
    const options = { signal: listeners.signal };
    target.addEventListener(type, () => resolve(), options);
    target.addEventListener("error", () => reject(new Error(`error before ${type}`)), options);
  }).finally(() => listeners.abort());
}

export class TimeoutError extends Error {}

/** Settles like `promise`, or rejects with a TimeoutError after `timeoutMs`. */
export function withTimeout<Value>(promise: Promise<Value>, timeoutMs: number): Promise<Value> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(
      () => reject(new TimeoutError(`no result in ${timeoutMs} ms`)),
      timeoutMs,
    );
    promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}
