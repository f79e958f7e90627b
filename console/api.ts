// The HTTP API of the node that served this page.

export type Problem = { code: string; message: string; stack?: string };
export type Doc = { id: string; version: number; value?: unknown; error?: Problem };
export type Update = { seq: number; reset: boolean; docs: Doc[] };

export class ApiError extends Error {
  readonly code: string;

  constructor({ code, message }: Problem) {
    super(message);
    this.code = code;
  }
}

export const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** Where the browser can, a number that JavaScript would change is shown as it was written. */
function parse(text: string) {
  const { rawJSON } = JSON as { rawJSON?: (text: string) => unknown };
  return JSON.parse(text, (_, value, context?: { source: string }) =>
    typeof value === "number" && rawJSON && context && String(value) !== context.source
      ? rawJSON(context.source)
      : value,
  );
}

/** A node that works answers within this, if only to say that it has given up, which it does after 5 s. */
const ANSWER_MS = 7000;
/** A quiet watch carries a comment every 15 s. */
const WATCH_SILENCE_MS = 20_000;
const PROBE_PAUSE_MS = 1000;
const PROBE_MS = 3000;

/** `signal` ends its requests when their view is left. */
export class Api {
  constructor(
    private readonly token: string,
    readonly signal: AbortSignal,
  ) {}

  until(signal: AbortSignal): Api {
    return new Api(this.token, AbortSignal.any([this.signal, signal]));
  }

  async #open(method: string, path: string): Promise<Response> {
    const headers = { authorization: `Bearer ${this.token}` };
    const response = await fetch(path, { method, headers, signal: this.signal, cache: "no-store" });
    if (!response.ok) throw new ApiError((await response.json()).error);
    return response;
  }

  /** The body of the answer. */
  async send(method: string, path: string, timeoutMs = ANSWER_MS): Promise<string> {
    return (await this.until(AbortSignal.timeout(timeoutMs)).#open(method, path)).text();
  }

  async get<Body>(path: string): Promise<Body> {
    return parse(await this.send("GET", path));
  }

  /** Fails as soon as it cannot tell that `listener` has the newest state. */
  async watch(path: string, listener: (update: Update) => void): Promise<never> {
    const end = new AbortController();
    const api = this.until(end.signal);
    let silence: ReturnType<typeof setTimeout> | undefined;
    const heard = () => {
      clearTimeout(silence);
      silence = setTimeout(() => end.abort(new Error("the watch has fallen silent")), WATCH_SILENCE_MS);
    };
    try {
      heard();
      return await Promise.race([api.#readEvents(path, heard, listener), api.#probe()]);
    } finally {
      clearTimeout(silence);
      end.abort();
    }
  }

  /** Notices a node that hangs long before a watch's silence would. */
  async #probe(): Promise<never> {
    for (;;) {
      await pause(PROBE_PAUSE_MS);
      await this.send("GET", "/healthz", PROBE_MS);
    }
  }

  /** By hand, since an `EventSource` cannot send the token in a header. */
  async #readEvents(path: string, heard: () => void, listener: (update: Update) => void): Promise<never> {
    const { body } = await this.#open("GET", path);
    const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
    let unfinished = "";
    for (;;) {
      const chunk = await reader?.read();
      if (!chunk || chunk.done) throw new Error("The node has ended the watch.");
      heard();
      const lines = chunk.value.split("\n");
      lines[0] = unfinished + lines[0];
      unfinished = lines.pop() ?? "";
      for (const line of lines.filter((line) => line.startsWith("data:"))) {
        const data = parse(line.slice("data:".length));
        if (data.error) throw new ApiError(data.error);
        listener(data);
      }
    }
  }
}
