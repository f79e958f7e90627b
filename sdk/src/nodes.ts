import { now } from "./timing.js";

/** The others may still name a leader that this client cannot reach. */
const DOUBTED_MS = 5000;

/** The nodes that a client knows. It stays with one until that fails it, or names another as the leader. */
export class Nodes {
  readonly #urls: string[];
  readonly #failedAt = new Map<string, number>();
  #index: number;

  constructor(urls: string | readonly string[]) {
    this.#urls = [...new Set([urls].flat().flatMap((list) => list.split(",").map(nodeUrl)))];
    if (this.#urls.length === 0) throw new TypeError("`url` must name at least one node");
    this.#index = Math.floor(Math.random() * this.#urls.length);
  }

  get count(): number {
    return this.#urls.length;
  }

  get current(): string {
    return this.#urls[this.#index] as string;
  }

  /** Only to a node that the client was given, so that its token goes nowhere else. */
  follow(leader: string): void {
    const index = this.#urls.indexOf(plainOrigin(leader));
    if (index >= 0 && index !== this.#index && this.#isHopeful(index)) this.#index = index;
  }

  /** Moves on once, however many requests `url` has failed. */
  leave(url: string, isOnlyBusy = false): void {
    if (!isOnlyBusy) this.#failedAt.set(url, now());
    if (url !== this.current) return;
    const later = this.#urls.slice(1).map((_, step) => (this.#index + 1 + step) % this.count);
    this.#index = later.find((index) => this.#isHopeful(index)) ?? later[0] ?? 0;
  }

  /** Leaves a node for one that is known to answer. */
  replace(url: string, other: string): void {
    if (url === this.current) this.#index = this.#urls.indexOf(other);
    this.leave(url);
  }

  /** A few, at random. */
  others(url: string, count: number): string[] {
    const rest = this.#urls.filter((other) => other !== url);
    return Array.from({ length: count }, () => rest.splice(Math.random() * rest.length, 1)).flat();
  }

  #isHopeful(index: number): boolean {
    return now() > (this.#failedAt.get(this.#urls[index] ?? "") ?? -Infinity) + DOUBTED_MS;
  }
}

function nodeUrl(text: string): string {
  const [, origin, path = ""] =
    /^(https?:\/\/(?:\[[\da-f:.]+\]|[^\s/?#:@]+)(?::\d{1,5})?)(\/[^?#]*)?$/i.exec(text.trim()) ?? [];
  if (!origin) {
    throw new TypeError(`${JSON.stringify(text)} is not a node's URL, such as http://127.0.0.1:7400`);
  }
  return plainOrigin(origin) + path.replace(/\/+$/, "");
}

function plainOrigin(origin: string): string {
  return origin.toLowerCase().replace(/^(http:.*):80$|^(https:.*):443$/, "$1$2");
}
