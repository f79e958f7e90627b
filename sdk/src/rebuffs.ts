// When a 401 is final. The token may just be old, and a node whose clock is wrong refuses good ones.
import type { Nodes } from "./nodes.js";
import type { Tokens } from "./tokens.js";

const NODES_TO_AGREE = 2;

/** The refusals of its token that one request, or one try at watching, has met. */
export class Rebuffs {
  readonly #by = new Set<string>();
  #isRenewed = false;

  constructor(
    private readonly nodes: Nodes,
    private readonly tokens: Tokens,
  ) {}

  /** Says whether to ask the same node under a new token, to ask another node, or to give up. */
  add(url: string, token: string): "renew" | "leave" | "final" {
    if (!this.#isRenewed && this.tokens.discard(token)) {
      this.#isRenewed = true;
      return "renew";
    }
    this.#by.add(url);
    return this.#by.size < Math.min(NODES_TO_AGREE, this.nodes.count) ? "leave" : "final";
  }

  /** After a wait or a failure of another kind, in which the token may have grown old. */
  allowRenewal(): void {
    this.#isRenewed = false;
  }
}
