import { type ReactNode, useCallback, useState } from "react";
import { PendingError, RejectedError, UnavailableError } from "tidewell";

export type Complain = (title: string, error: Error) => void;

function describe(error: Error): string {
  if (error instanceof UnavailableError || error instanceof PendingError)
    return "No answer came in time. It is sent again until one does";
  return `Not saved: ${error instanceof RejectedError ? error.reason.replaceAll("_", " ") : error.message}`;
}

/** Each stays, with its issue's title, until it is dismissed. */
export function useProblems(): [ReactNode, Complain] {
  const [problems, setProblems] = useState<[title: string, error: Error][]>([]);
  const complain: Complain = useCallback(
    (title, error) => setProblems((all) => [...new Map(all).set(title, error)]),
    [],
  );
  const shown = problems.map(([title, error]) => (
    <p key={title} role="alert">
      <span>
        <strong>{describe(error)}.</strong> {title}
      </span>
      <button type="button" onClick={() => setProblems(problems.filter(([it]) => it !== title))}>
        Dismiss
      </button>
    </p>
  ));
  return [shown, complain];
}
