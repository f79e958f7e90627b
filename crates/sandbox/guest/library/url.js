// `URL` and `URLSearchParams`, as the WHATWG URL Standard has them. The host parses.

const parseUrl = host(Call.ParseUrl);
const changeUrl = host(Call.ChangeUrl);
const parseQuery = host(Call.ParseQuery);

/** In the order in which the host gives them. */
const PARTS = "href origin protocol username password host hostname port pathname search hash".split(" ");
const SEARCH = PARTS.indexOf("search");

const asText = (value) => `${value}`.toWellFormed();
const parse = (url, base) => parseUrl(asText(url), base === undefined ? base : asText(base));
const pairsOf = (query) => parseQuery(query.replace(/^\?/, ""));

function parseValid(url, base) {
  const parts = parse(url, base);
  if (parts) return parts;
  throw Object.assign(new TypeError("Invalid URL"), { code: "ERR_INVALID_URL", input: `${url}` });
}

/** A form's encoding escapes five characters more than a URI component's, and has `+` for a space. */
const encode = (text) =>
  encodeURIComponent(text).replace(/%20|[!'()~]/g, (found) =>
    found === "%20" ? "+" : `%${found.charCodeAt(0).toString(16).toUpperCase()}`,
  );

/** Makes `params` show this query, and call `onChange` when they are changed. */
let attach;

class URLSearchParams {
  #pairs;
  #onChange;

  static {
    attach = (params, query, onChange) => {
      params.#pairs = pairsOf(query);
      params.#onChange = onChange;
    };
  }

  constructor(init = "") {
    if (Object(init) !== init) {
      this.#pairs = pairsOf(asText(init));
      return;
    }
    this.#pairs = Array.from(init[Symbol.iterator] ? init : Object.entries(init), (given) => {
      const pair = Object(given) === given ? [...given] : [];
      if (pair.length !== 2) throw new TypeError("each pair of a query must be [name, value]");
      return pair.map(asText);
    });
  }

  #matcher(name, value) {
    const wanted = [asText(name), value === undefined ? value : asText(value)];
    return (pair) => pair[0] === wanted[0] && (value === undefined || pair[1] === wanted[1]);
  }

  get size() {
    return this.#pairs.length;
  }
  append(name, value) {
    this.#pairs.push([asText(name), asText(value)]);
    this.#onChange?.();
  }
  delete(name, value) {
    const matches = this.#matcher(name, value);
    this.#pairs = this.#pairs.filter((pair) => !matches(pair));
    this.#onChange?.();
  }
  get(name) {
    return this.#pairs.find(this.#matcher(name))?.[1] ?? null;
  }
  getAll(name) {
    return this.#pairs.filter(this.#matcher(name)).map((pair) => pair[1]);
  }
  has(name, value) {
    return this.#pairs.some(this.#matcher(name, value));
  }
  set(name, value) {
    const matches = this.#matcher(name);
    const first = this.#pairs.find(matches);
    if (!first) return this.append(name, value);
    first[1] = asText(value);
    this.#pairs = this.#pairs.filter((pair) => pair === first || !matches(pair));
    this.#onChange?.();
  }
  sort() {
    this.#pairs.sort(([left], [right]) => (left < right ? -1 : left > right ? 1 : 0));
    this.#onChange?.();
  }
  forEach(visit, self) {
    for (const [name, value] of this) visit.call(self, value, name, this);
  }
  *entries() {
    // By index, for a loop may change the pairs.
    for (let index = 0; index < this.#pairs.length; index++) yield [...this.#pairs[index]];
  }
  *keys() {
    for (const pair of this) yield pair[0];
  }
  *values() {
    for (const pair of this) yield pair[1];
  }
  [Symbol.iterator]() {
    return this.entries();
  }
  toString() {
    return this.#pairs.map((pair) => pair.map(encode).join("=")).join("&");
  }
  get [Symbol.toStringTag]() {
    return "URLSearchParams";
  }
}

class URL {
  #parts;
  #params;
  /** The parameters have changed. Writing them back only when needed keeps a loop of `append` linear. */
  #isStale = false;

  static {
    PARTS.forEach((name, index) => {
      function get() {
        return this.#current()[index];
      }
      function set(value) {
        const text = asText(value);
        this.#parts = name === "href" ? parseValid(text) : changeUrl(this.#current()[0], name, text);
        this.#isStale = false;
        if (this.#params && (name === "href" || name === "search")) this.#attach();
      }
      const accessors = name === "origin" ? { get } : { get, set };
      Object.defineProperty(URL.prototype, name, { ...accessors, enumerable: true, configurable: true });
    });
  }

  static canParse(url, base) {
    return parse(url, base) !== undefined;
  }
  static parse(url, base) {
    return URL.canParse(url, base) ? new URL(url, base) : null;
  }

  constructor(url, base) {
    this.#parts = parseValid(url, base);
  }

  #current() {
    if (this.#isStale) this.#parts = changeUrl(this.#parts[0], "search", `${this.#params}`);
    this.#isStale = false;
    return this.#parts;
  }
  #attach() {
    this.#params ??= new URLSearchParams();
    attach(this.#params, this.#parts[SEARCH], () => (this.#isStale = true));
    return this.#params;
  }

  get searchParams() {
    return this.#params ?? this.#attach();
  }
  toString() {
    return this.href;
  }
  toJSON() {
    return this.href;
  }
  get [Symbol.toStringTag]() {
    return "URL";
  }
}

const exported = { URL, URLSearchParams };
