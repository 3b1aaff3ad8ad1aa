import { useState } from "preact/hooks";
import { formatError } from "./crew_client";

/** Runs one request at a time, and shows its outcome: the text that it resolves to, or its error. */
export function useTask() {
  const [state, setState] = useState<{ isRunning?: boolean; text?: string; isError?: boolean }>({});
  const runTask = (task: () => Promise<string | void>) => {
    if (state.isRunning) return;
    setState({ isRunning: true });
    task().then(
      (text) => setState({ text: text ?? undefined }),
      (error: unknown) => setState({ text: formatError(error), isError: true }),
    );
  };
  const outcome = state.text && (
    <p class={`notice ${state.isError ? "failure" : "success"}`} role="alert">
      {state.text}
    </p>
  );
  return { isRunning: state.isRunning ?? false, runTask, outcome };
}
