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

/** Where the browser can, a number that JavaScript would change is shown as it was written. */
function parse(text: string) {
  const { rawJSON } = JSON as { rawJSON?: (text: string) => unknown };
  return JSON.parse(text, (_, value, context?: { source: string }) =>
    typeof value === "number" && rawJSON && context && String(value) !== context.source
      ? rawJSON(context.source)
      : value,
  );
}

/** `signal` ends its requests when their view is left. */
export class Api {
  constructor(
    private readonly token: string,
    readonly signal: AbortSignal,
  ) {}

  until(signal: AbortSignal): Api {
    return new Api(this.token, AbortSignal.any([this.signal, signal]));
  }

  async send(method: string, path: string): Promise<Response> {
    const headers = { authorization: `Bearer ${this.token}` };
    const response = await fetch(path, { method, headers, signal: this.signal, cache: "no-store" });
    if (!response.ok) throw new ApiError((await response.json()).error);
    return response;
  }

  async get<Body>(path: string): Promise<Body> {
    return parse(await (await this.send("GET", path)).text());
  }

  /** Reads server-sent events by hand, since an `EventSource` cannot send the token in a header. */
  async watch(path: string, listener: (update: Update) => void): Promise<never> {
    const { body } = await this.send("GET", path);
    const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
    let unfinished = "";
    for (;;) {
      const chunk = await reader?.read();
      if (!chunk || chunk.done) throw new Error("The node has ended the watch.");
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
