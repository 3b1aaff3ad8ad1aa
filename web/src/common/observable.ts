import { useEffect, useState } from "preact/hooks";

/** A value that notifies its listeners when it is replaced. */
export class Observable<Value> {
  readonly #listeners = new Set<(value: Value) => void>();

  constructor(private currentValue: Value) {}

  get value(): Value {
    return this.currentValue;
  }

  set value(value: Value) {
    this.currentValue = value;
    for (const listener of this.#listeners) listener(value);
  }

  /** Calls `listener` now and at each change. Returns a function that removes it. */
  addListener(listener: (value: Value) => void): () => void {
    this.#listeners.add(listener);
    listener(this.currentValue);
    return () => this.#listeners.delete(listener);
  }
}

export function useObservable<Value>(observable: Observable<Value>): Value {
  const [value, setValue] = useState(observable.value);
  useEffect(() => observable.addListener(setValue), [observable]);
  return value;
}
