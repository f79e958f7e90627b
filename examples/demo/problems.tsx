import { type ReactNode, useCallback, useState } from "react";
import { PendingError, RejectedError, UnavailableError } from "tidewell";

/** Repeats a call under one key until its outcome is known. Says whether it succeeded. */
export type Save = (title: string, call: (key: string) => Promise<unknown>) => Promise<boolean>;

type Problem = { key: string; title: string; error: Error };

const PAUSE_MS = 1000;

const pause = () => new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
const isOpen = (error: unknown) => error instanceof UnavailableError || error instanceof PendingError;

function describe(error: Error): string {
  if (isOpen(error)) return "No answer came in time. It is sent again until one does";
  return `Not saved: ${error instanceof RejectedError ? error.reason.replaceAll("_", " ") : error.message}`;
}

/** Each stays, with its issue's title, until it is dismissed or its call has succeeded after all. */
export function useProblems(): [ReactNode, Save] {
  const [problems, setProblems] = useState<Problem[]>([]);
  const dismiss = useCallback((key: string) => setProblems((all) => all.filter((it) => it.key !== key)), []);
  const save: Save = useCallback(
    async (title, call) => {
      // A waiting edit lives only in this page, so the browser asks before it leaves.
      const warn = (event: Event) => event.preventDefault();
      addEventListener("beforeunload", warn);
      try {
        for (const key = crypto.randomUUID(); ; await pause()) {
          try {
            await call(key).finally(() => dismiss(key));
            return true;
          } catch (error) {
            setProblems((all) => [...all, { key, title, error: error as Error }]);
            if (!isOpen(error)) return false;
          }
        }
      } finally {
        removeEventListener("beforeunload", warn);
      }
    },
    [dismiss],
  );
  const shown = problems.map(({ key, title, error }) => (
    <p key={key} role="alert">
      <span>
        <strong>{describe(error)}.</strong> {title}
      </span>
      <button type="button" onClick={() => dismiss(key)}>
        Dismiss
      </button>
    </p>
  ));
  return [shown, save];
}
