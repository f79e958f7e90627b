// `Request` and `Response` as values, after the Fetch standard. Nothing sends them.

const { Blob, File, isBytes } = load(Library.Blobs);
const { Headers, FormData } = load(Library.Fields);

const FORM_TYPE = "application/x-www-form-urlencoded";
const withCrLf = (text) => text.replace(/\r\n?|\n/g, "\r\n");
const quoted = (name) => `"${name.replace(/["\r\n]/g, encodeURIComponent)}"`;

function multipart(form) {
  const boundary = `----${crypto.randomUUID()}`;
  const parts = [...form].flatMap(([name, value]) => {
    const head = `--${boundary}\r\nContent-Disposition: form-data; name=${quoted(withCrLf(name))}`;
    if (typeof value === "string") return `${head}\r\n\r\n${withCrLf(value)}\r\n`;
    const type = value.type || "application/octet-stream";
    return [`${head}; filename=${quoted(value.name)}\r\nContent-Type: ${type}\r\n\r\n`, value, "\r\n"];
  });
  return [new Blob([...parts, `--${boundary}--\r\n`]), `multipart/form-data; boundary=${boundary}`];
}

function* fieldsOfMultipart(bytes, type) {
  const boundary = /^multipart\/form-data\s*;.*\bboundary="?([^";]+)/i.exec(type)?.[1];
  const parts = `\r\n${Buffer.from(bytes).toString("latin1")}`.split(`\r\n--${boundary}`).slice(1);
  if (!boundary || !parts.pop()?.startsWith("--")) throw new TypeError("the body is not a form");
  for (const part of parts) {
    const end = part.indexOf("\r\n\r\n");
    const [head, content] = [part.slice(0, end), part.slice(end + 4)].map((it) => Buffer.from(it, "latin1"));
    const find = (pattern) => pattern.exec(head)?.[1].replace(/%(22|0D|0A)/g, decodeURIComponent);
    const [name, filename] = [find(/;\s*name="(.*?)"/i), find(/;\s*filename="(.*?)"/i)];
    if (end < 0 || name === undefined) throw new TypeError("a part of the form has no name");
    if (filename === undefined) yield [name, content.toString()];
    else
      yield [name, new File([content], filename, { type: find(/^content-type:\s*(.*)/im) ?? "text/plain" })];
  }
}

/** A body as a blob or a stream, and the type that it implies. */
function extract(body) {
  if (typeof body === "object") {
    if (body instanceof Blob) return [body, body.type];
    if (isBytes(body)) return [new Blob([body])];
    if (body instanceof FormData) return multipart(body);
    if (body instanceof URLSearchParams) return [new Blob([body]), `${FORM_TYPE};charset=UTF-8`];
    if (body instanceof ReadableStream) return [body];
  }
  return [new Blob([body]), "text/plain;charset=UTF-8"];
}

let takeBody, copyBody;

class Body {
  #headers;
  /** `null`, a blob, or a stream once one is asked for. */
  #content = null;
  #isTaken = false;

  static {
    takeBody = (message) => message.#take();
    copyBody = (message) => {
      const content = message.#unused;
      if (content === null || content instanceof Blob) return content;
      const branches = content.tee();
      message.#content = branches[0];
      return branches[1];
    };
  }

  constructor(body, headers) {
    this.#headers = new Headers(headers);
    if (body === null) return;
    const [content, type] = extract(body);
    this.#content = content;
    if (type && !this.#headers.has("content-type")) this.#headers.set("content-type", type);
  }
  get #unused() {
    if (this.bodyUsed || this.#content?.locked) throw new TypeError("the body has been used");
    return this.#content;
  }
  #take() {
    const content = this.#unused;
    this.#isTaken = content !== null;
    if (content instanceof Blob) this.#content = new Blob();
    return content;
  }
  get headers() {
    return this.#headers;
  }
  get body() {
    if (this.#content instanceof Blob) this.#content = this.#content.stream();
    return this.#content;
  }
  get bodyUsed() {
    if (this.#isTaken || this.#content === null || this.#content instanceof Blob) return this.#isTaken;
    return load(Library.Readable).sourceOf(this.#content).isDisturbed;
  }
  async blob() {
    const content = this.#take();
    const parts =
      content instanceof Blob ? [content] : await Array.fromAsync(content ?? [], (chunk) => bytesOf(chunk));
    return new Blob(parts, { type: this.#headers.get("content-type") });
  }
  async bytes() {
    return (await this.blob()).bytes();
  }
  async arrayBuffer() {
    return (await this.blob()).arrayBuffer();
  }
  async text() {
    return (await this.blob()).text();
  }
  async json() {
    return JSON.parse(await this.text());
  }
  async formData() {
    const [form, type] = [new FormData(), this.#headers.get("content-type") ?? ""];
    const fields = type.toLowerCase().startsWith(FORM_TYPE)
      ? new URLSearchParams(await this.text())
      : fieldsOfMultipart(await this.arrayBuffer(), type);
    for (const [name, value] of fields) form.append(name, value);
    return form;
  }
}

const REQUEST_SETTINGS = {
  method: "GET",
  mode: "cors",
  credentials: "same-origin",
  cache: "default",
  redirect: "follow",
  referrer: "about:client",
  referrerPolicy: "",
  integrity: "",
  keepalive: false,
  duplex: "half",
};

class Request extends Body {
  #state;
  #signal;

  static {
    expose(Request, `url ${Object.keys(REQUEST_SETTINGS).join(" ")}`, (request) => request.#state);
  }

  constructor(input, given = {}) {
    const model = input instanceof Request ? input : undefined;
    const state = { ...(model?.#state ?? { ...REQUEST_SETTINGS, url: new URL(input).href }) };
    for (const key of [...Object.keys(REQUEST_SETTINGS), "signal"]) state[key] = given?.[key] ?? state[key];
    if (/^(delete|get|head|options|post|put)$/i.test(state.method)) state.method = state.method.toUpperCase();
    const body = given?.body ?? (model ? takeBody(model) : null);
    if (body !== null && /^(GET|HEAD)$/.test(state.method))
      throw new TypeError(`a ${state.method} has no body`);
    super(body, given?.headers ?? model?.headers);
    this.#state = state;
  }
  get signal() {
    return (this.#signal ??= AbortSignal.any(this.#state.signal ? [this.#state.signal] : []));
  }
  clone() {
    return new Request(this, { body: copyBody(this) });
  }
}

class Response extends Body {
  #state;

  static {
    expose(Response, "status statusText ok type url redirected", (response) => response.#state);
  }

  constructor(body = null, given = {}) {
    const [status, statusText] = [Math.trunc(given?.status ?? 200), `${given?.statusText ?? ""}`];
    if (!(status >= 200 && status <= 599)) throw new RangeError("a status must be from 200 to 599");
    if (body !== null && [204, 205, 304].includes(status)) throw new TypeError(`a ${status} has no body`);
    super(body, given?.headers);
    this.#state = { status, statusText, ok: status < 300, type: "default", url: "", redirected: false };
  }
  static json(value, given = {}) {
    const text = JSON.stringify(value);
    if (text === undefined) throw new TypeError("the value has no JSON");
    return new Response(new Blob([text], { type: "application/json" }), given);
  }
  static redirect(url, status = 302) {
    if (![301, 302, 303, 307, 308].includes(status)) throw new RangeError(`${status} is no redirect`);
    return new Response(null, { status, headers: { location: new URL(url).href } });
  }
  static error() {
    const response = new Response();
    Object.assign(response.#state, { status: 0, ok: false, type: "error" });
    return response;
  }
  clone() {
    const copy = new Response(copyBody(this), { headers: this.headers });
    copy.#state = this.#state;
    return copy;
  }
}

const exported = tagged({ Request, Response });
