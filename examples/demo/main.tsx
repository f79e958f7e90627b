// A live tracker. Hooks draw what the cluster has, and each button shows its effect before the cluster answers.
import { StrictMode, useEffect, useState } from "react";
import { createRoot } from "react-dom/client";
import { useDerived } from "tidewell/react";
import type { State } from "../tracker.js";
import { Composer } from "./composer.js";
import { Found, List } from "./issues.js";
import { useProblems } from "./problems.js";
import { client, tracker } from "./session.js";

const STATES: State[] = ["open", "snoozed", "done"];
const PROBE_MS = 3000;

/** A quiet watch takes up to 10 s to notice a node that hangs. */
function useIsAnswered(): boolean {
  const [isAnswered, setIsAnswered] = useState(true);
  useEffect(() => {
    const probe = () => client.read(["last-issue"], { timeoutMs: PROBE_MS }).then(Boolean, () => false);
    const timer = setInterval(() => probe().then(setIsAnswered), PROBE_MS);
    return () => clearInterval(timer);
  }, []);
  return isAnswered;
}

function App() {
  const [state, setState] = useState<State>("open");
  const [text, setText] = useState("");
  const [problems, save] = useProblems();
  const counts = useDerived(tracker, "counts");
  const status = useIsAnswered() && counts.isLive ? "live" : "connecting";
  const words = text.trim();
  const choose = (state: State) => {
    setState(state);
    setText("");
  };
  return (
    <>
      <header>
        <h1>
          tidewell <span>tracker</span>
        </h1>
        <span role="status" className={status}>
          {status}
        </span>
        <p>
          Open this page in two tabs: each sees what the other does. Snooze an issue and close both: it still
          wakes.
        </p>
      </header>
      <Composer save={save} />
      <aside>{problems}</aside>
      <section aria-label="Issues">
        <nav>
          {STATES.map((it) => (
            <button key={it} type="button" aria-pressed={it === state && !words} onClick={() => choose(it)}>
              {it} <b>{counts.value?.[it]}</b>
            </button>
          ))}
          <input
            type="search"
            aria-label="Search"
            placeholder="Search by words"
            maxLength={200}
            value={text}
            onChange={({ target }) => setText(target.value)}
          />
        </nav>
        {words ? <Found text={words} save={save} /> : <List state={state} save={save} />}
      </section>
    </>
  );
}

createRoot(document.querySelector("main") as Element).render(
  <StrictMode>
    <App />
  </StrictMode>,
);
