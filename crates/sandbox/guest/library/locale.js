// `Intl.Locale`: a language tag in its parts.

const describeLocale = rangeHost(Call.Locale);

const KEYWORDS = { calendar: "ca", caseFirst: "kf", collation: "co", hourCycle: "hc", numberingSystem: "nu" };
/** Of a canonical tag: the language, script, region, variants, and the extensions around `-u`. */
const TAG =
  /^([a-z]+)(?:-([A-Z][a-z]{3}))?(?:-([A-Z]{2}|\d{3})\b)?((?:-\w{4,})*)((?:-[0-9a-t](?:-\w{2,})+)*)(?:-u((?:-\w{2,})+))?(.*)$/;

const canonical = (tag, change) => describeLocale(`${tag}`.toWellFormed(), change)[0];

function split(tag) {
  const [, language, script, region, variants, before, unicode = "", after] = TAG.exec(tag);
  const pairs = [...unicode.matchAll(/-(\w\w)\b((?:-\w{3,})*)/g)].map(([, key, value]) => [
    key,
    value.slice(1),
  ]);
  return { language, script, region, variants, before, keywords: new Map(pairs), after };
}

const baseName = (it) => [it.language, it.script, it.region].filter(Boolean).join("-") + it.variants;

function join(parts) {
  const keywords = [...parts.keywords].flat().filter(Boolean).join("-");
  return baseName(parts) + parts.before + (keywords && `-u-${keywords}`) + parts.after;
}

function option(given, name, shape) {
  const value = given[name];
  if (value === undefined || shape.test(value)) return value && `${value}`;
  throw new RangeError(`${name} cannot be "${value}"`);
}

class Locale {
  #parts;

  static {
    const readers = {
      baseName,
      language: (parts) => parts.language,
      script: (parts) => parts.script,
      region: (parts) => parts.region,
      numeric: (parts) => parts.keywords.get("kn") === "",
    };
    for (const [name, key] of Object.entries(KEYWORDS)) readers[name] = (parts) => parts.keywords.get(key);
    for (const [name, read] of Object.entries(readers)) {
      function get() {
        return read(this.#parts);
      }
      Object.defineProperty(Locale.prototype, name, { get, configurable: true });
    }
  }

  constructor(tag, given = {}) {
    if (typeof tag !== "string" && Object(tag) !== tag) throw new TypeError("a locale must be a string");
    const parts = split(canonical(tag));
    parts.language = option(given, "language", /^[a-z]{2,3}$/i) ?? parts.language;
    parts.script = option(given, "script", /^[a-z]{4}$/i) ?? parts.script;
    parts.region = option(given, "region", /^([a-z]{2}|\d{3})$/i) ?? parts.region;
    for (const [name, key] of Object.entries(KEYWORDS)) {
      const value = option(given, name, /^\w{3,8}(-\w{3,8})*$/);
      if (value) parts.keywords.set(key, value);
    }
    if (given.numeric !== undefined) parts.keywords.set("kn", `${!!given.numeric}`);
    this.#parts = split(canonical(join(parts)));
  }
  maximize() {
    return new Locale(canonical(this, "maximize"));
  }
  minimize() {
    return new Locale(canonical(this, "minimize"));
  }
  getWeekInfo() {
    const [, , firstDay, ...weekend] = describeLocale(join(this.#parts), "maximize");
    return { firstDay, weekend: weekend.sort() };
  }
  toString() {
    return join(this.#parts);
  }
  get [Symbol.toStringTag]() {
    return "Intl.Locale";
  }
}

const exported = { Locale };
