// What to do when the node that serves this page is silent, or refuses the token.
import { nodeUrl } from "./address.js";
import { button, h } from "./dom.js";

const NODES_KEY = "tidewell-nodes";
const MOST_OFFERED = 6;
/** One request may fail for a reason of its own. */
const FAILURES_IN_A_ROW = 2;

export const notice = h("aside", { class: "notice", "aria-label": "Connection", "aria-live": "polite" });
let [failures, shown] = [0, ""];

const knownNodes = (): string[] => JSON.parse(sessionStorage.getItem(NODES_KEY) ?? "[]");

/** They are kept with the tab, so they are at hand once no node can be asked for them. */
export function learnNodes(urls: string[], earlier = knownNodes()): void {
  const others = [...urls, ...earlier].filter((url) => /^https?:/.test(url) && url !== nodeUrl());
  sessionStorage.setItem(NODES_KEY, JSON.stringify([...new Set(others)].slice(0, MOST_OFFERED)));
}

function show(state: string, draw: () => (Node | string)[]): void {
  if (state !== shown) notice.replaceChildren(...draw());
  shown = state;
}

export function noteAnswer(): void {
  failures = 0;
  show("", () => []);
}

/** The node has answered without a token, which says nothing of the one that it has refused. */
export function noteLife(): void {
  if (shown !== "refused") noteAnswer();
}

export function noteRefusedToken(): void {
  const signIn = () => dispatchEvent(new Event("signout"));
  show("refused", () => ["The node refuses this token. ", button("Sign in again", signIn)]);
}

export function noteSilence(): void {
  if (++failures < FAILURES_IN_A_ROW) return;
  // A link holds no token, since a node's own address may lead somewhere else from this browser.
  const link = (url: string) => h("a", { href: `${url}/console${location.hash}` }, url);
  const links = knownNodes().map(link);
  show(`silent${location.hash}`, () => [
    h("b", {}, "This node does not answer, so the page is out of date."),
    links.length > 0 ? "Sign in at another:" : "Open /console at another node.",
    ...links,
  ]);
}
