// `ctx`. Memory is reset after each run, so these objects serve one run and can be made in advance.

/** An object of options, refused if it has a key that would be ignored. */
function options(given, method, known) {
  if (typeof given !== "object" || given === null)
    throw new TypeError(`the options of ${method} must be an object`);
  for (const key in given) {
    if (!known.includes(key))
      throw new TypeError(`${method} has no option "${key}"; it has ${known.join(", ")}`);
  }
  return given;
}

class Secret {
  #name;
  constructor(name) {
    this.#name = name;
  }
  /** A secret crosses to the host as `[name]`. An array in a payload must not pass for one. */
  static pass(value) {
    if (value instanceof Secret) return [value.#name];
    return typeof value === "object" || value === undefined ? null : String(value);
  }
  toString() {
    throw new TypeError("a secret can only be the whole URL of a request, or the whole value of a header");
  }
  toJSON() {
    return this.toString();
  }
}

/** Refuses a body whose content JSON would not carry. The host refuses a `Map` and a `Set`, as in any value. */
function checkBody(body) {
  if (typeof body !== "object" || body === null) return;
  const isBytes =
    ArrayBuffer.isView(body) || /(ArrayBuffer|^Blob|^File|Stream)$/.test(body[Symbol.toStringTag]);
  const isLeftToHost = Array.isArray(body) || [Map, Set, String].some((type) => body instanceof type);
  const isHidden = !isLeftToHost && Symbol.iterator in body && !body.toJSON && Object.keys(body).length === 0;
  if (isBytes || isHidden) {
    const kind = body[Symbol.toStringTag] ?? "this iterable";
    throw new TypeError(`\`body\` is a string or JSON, so turn ${kind} into one of those first`);
  }
}

const askEvent = host(Call.Event);
const askTime = host(Call.Now);
const askUser = host(Call.User);
const askClaims = host(Call.Claims);
const get = host(Call.Get, "get");
const getMany = host(Call.GetMany);
const list = host(Call.List);
const send = host(Call.Send);
const request = host(Call.Request);
const LIST_OPTIONS = ["after", "limit", "reverse"];
const SEND_OPTIONS = ["delayMs", "key", "replyTo", "context"];
const REQUEST_OPTIONS = [
  "method",
  "headers",
  "body",
  "bodyBase64",
  "timeoutMs",
  "sign",
  "key",
  "retry",
  "limit",
  "streamTo",
  "replyTo",
  "context",
];
const RETRY_OPTIONS = ["attempts", "forMs"];
const LIMIT_OPTIONS = ["name", "perSecond", "atOnce"];
/** The host bounds one call. More ids may still be few documents, since they can repeat. */
const IDS_IN_A_CALL = 50_000;
let event;

// A derived value gets the same object. The host refuses it what only handlers may do.
// glue.c adds `space`, `program` and `config`.
const ctx = {
  get event() {
    if (event === undefined) {
      event = askEvent();
      // Clocks dispute it, and only a run that reads it has to wait.
      if (event.acceptedAt === null) {
        const set = (value) => Object.defineProperty(event, "acceptedAt", { value, writable: true });
        Object.defineProperty(event, "acceptedAt", { get: () => askTime(), set });
      }
    }
    return event;
  },
  get user() {
    return askUser();
  },
  get claims() {
    return askClaims();
  },
  // As callbacks these also get an index and a whole array, which must not be copied to the host.
  get,
  getMany(ids) {
    if (!Array.isArray(ids) || ids.length <= IDS_IN_A_CALL) return getMany(ids);
    let values = [];
    for (let at = 0; at < ids.length; at += IDS_IN_A_CALL)
      values = values.concat(getMany(ids.slice(at, at + IDS_IN_A_CALL)));
    return values;
  },
  list(prefix, given = {}) {
    const { after, limit, reverse } = options(given, "ctx.list", LIST_OPTIONS);
    return list(prefix, after, limit, !!reverse);
  },
  set: host(Call.Set),
  delete: host(Call.Delete, "delete"),
  send(address, payload, given) {
    if (given === undefined) return send(address, payload);
    const { delayMs, key, replyTo, context } = options(given, "ctx.send", SEND_OPTIONS);
    send(address, payload, delayMs, key, replyTo, context);
  },
  cancel: host(Call.Cancel, "cancel"),
  reject: host(Call.Reject),
  request(url, given = {}) {
    const { method, headers, body, bodyBase64, timeoutMs, sign, replyTo, context } = options(
      given,
      "ctx.request",
      REQUEST_OPTIONS,
    );
    checkBody(body);
    const pairs = Symbol.iterator in (headers ?? {}) ? [...headers] : Object.entries(headers ?? {});
    const passed = pairs
      .filter((pair) => pair[1] !== undefined)
      .flatMap((pair) => [pair[0], Secret.pass(pair[1])]);
    const signer = sign instanceof Secret ? Secret.pass(sign) : sign == null ? undefined : "";
    const { attempts, forMs } = options(given.retry ?? {}, "`retry`", RETRY_OPTIONS);
    const { name, perSecond, atOnce } = options(given.limit ?? {}, "`limit`", LIMIT_OPTIONS);
    if (given.limit != null && name == null) throw new TypeError("`limit` needs a `name`");
    const content = [Secret.pass(url), method, passed, body, bodyBase64, timeoutMs, signer];
    const policy = [given.key, attempts, forMs, name, perSecond, atOnce, given.streamTo];
    request(...content, ...policy, replyTo, context);
  },
  secret: (name) => new Secret(name),
};
