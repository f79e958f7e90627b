/** The nodes that a client knows. It stays with one until that fails it. */
export class Nodes {
  readonly #urls: string[];
  #index: number;
  /** Hears of each node that fails. */
  onFailure: ((url: string) => void) | undefined;

  constructor(urls: string | readonly string[]) {
    this.#urls = [urls].flat().flatMap((list) => list.split(",").map(nodeUrl));
    if (this.#urls.length === 0) throw new TypeError("`url` must name at least one node");
    this.#index = Math.floor(Math.random() * this.#urls.length);
  }

  get current(): string {
    return this.#urls[this.#index] as string;
  }

  /** Moves on once, however many requests `url` has failed. */
  leave(url: string): void {
    if (url === this.current) this.#index = (this.#index + 1) % this.#urls.length;
    this.onFailure?.(url);
  }
}

function nodeUrl(text: string): string {
  const url = text.trim();
  if (!/^https?:\/\//.test(url)) {
    throw new TypeError(`${JSON.stringify(text)} is not a node's URL, such as http://127.0.0.1:7400`);
  }
  return new URL(url).href.replace(/\/+$/, "");
}
