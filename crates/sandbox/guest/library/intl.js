// `Intl`, and the built-ins' methods that take locales. This only converts arguments: the host checks them.

const serve = rangeHost(Call.Intl);
const describeLocale = rangeHost(Call.Locale);
const changeCase = rangeHost(Call.ChangeCase);

const asText = (value) => `${value}`.toWellFormed();
const asNumber = (value) => +value;
const asGrouping = (value) => (value === true || !value ? !!value : asText(value));

/** Takes options' names, with spaces between them, by how their values are converted. */
function optionsOf(...groups) {
  const pairs = groups.flatMap(([convert, names]) => names.split(" ").map((name) => [name, convert]));
  return { names: pairs.map((pair) => pair[0]), converters: pairs.map((pair) => pair[1]) };
}

const DIGITS = [
  [asNumber, "minimumIntegerDigits minimumFractionDigits maximumFractionDigits"],
  [asNumber, "minimumSignificantDigits maximumSignificantDigits roundingIncrement"],
  [asText, "roundingMode roundingPriority trailingZeroDisplay"],
];
const OPTIONS = {
  Collator: [
    [asText, "usage collation caseFirst sensitivity"],
    [Boolean, "numeric ignorePunctuation"],
  ],
  DateTimeFormat: [
    [asText, "calendar numberingSystem hourCycle timeZone weekday era year month day dayPeriod"],
    [asText, "hour minute second timeZoneName formatMatcher dateStyle timeStyle"],
    [Boolean, "hour12"],
    [asNumber, "fractionalSecondDigits"],
  ],
  ListFormat: [[asText, "type style"]],
  NumberFormat: [
    [asText, "numberingSystem style currency currencyDisplay currencySign unit unitDisplay"],
    [asText, "notation compactDisplay signDisplay"],
    [asGrouping, "useGrouping"],
    ...DIGITS,
  ],
  PluralRules: [[asText, "type"], ...DIGITS],
  RelativeTimeFormat: [[asText, "numberingSystem style numeric"]],
};
const kinds = {};
for (const [kind, groups] of Object.entries(OPTIONS)) {
  kinds[kind] = { ...optionsOf([asText, "localeMatcher"], ...groups), last: { values: [] } };
}

function tagsOf(locales) {
  if (locales === undefined) return [];
  if (typeof locales === "string" || locales[Symbol.toStringTag] === "Intl.Locale") return [asText(locales)];
  return Array.prototype.map
    .call(locales, (tag) => {
      if (typeof tag === "string" || Object(tag) === tag) return asText(tag);
      throw new TypeError("a locale must be a string");
    })
    .filter(() => true);
}

/** What the host makes a service from. A loop mostly asks for the same again, which is then not rebuilt. */
function recipeOf(kind, locales, given, shows) {
  const { names, converters, last } = kinds[kind];
  const isPlain = locales === undefined || typeof locales === "string";
  let isSame = isPlain && last.recipe && last.locales === locales && last.shows === shows;
  const values = [];
  for (let i = 0; given !== undefined && i < names.length; i++) {
    const value = given[names[i]];
    values[i] = value === undefined ? value : converters[i](value);
    isSame &&= values[i] === last.values[i];
  }
  if (isSame && values.length === last.values.length) return last.recipe;
  const read = { __proto__: null, shows };
  for (let i = 0; i < values.length; i++) if (values[i] !== undefined) read[names[i]] = values[i];
  const recipe = JSON.stringify([kind, tagsOf(locales), read]);
  kinds[kind].last = { recipe, locales, shows, values };
  return recipe;
}

const numberText = (number) => (Object.is(number, -0) ? "-0" : `${number}`);

/** A BigInt or a string of digits keeps them all. */
function exactText(value) {
  const primitive = Object(value) === value ? value.valueOf() : value;
  if (typeof primitive === "bigint") return `${primitive}`;
  const isExact = typeof primitive === "string" && /^-?\d+(\.\d+)?$/.test(primitive);
  return isExact ? primitive : numberText(+value);
}

const timeText = (date) => `${Math.trunc(date === undefined ? Date.now() : +date)}`;
const partsOf = (pairs) => pairs.map(([type, value]) => ({ type, value }));

function unsupported(what) {
  throw new RangeError(`Intl does not support ${what} in a program`);
}

function canonical(locales, isWanted) {
  const described = tagsOf(locales).map((tag) => describeLocale(tag));
  return [...new Set(described.filter(isWanted).map(([tag]) => tag))];
}

const Intl = {};
Object.defineProperty(Intl, Symbol.toStringTag, { value: "Intl", configurable: true });
define(Intl, { getCanonicalLocales: (locales) => canonical(locales, () => true) });
define(Intl, localeLibrary);

/** Each method gets the recipe before its own arguments. The one named `bound` needs no `this`. */
function service(kind, bound, methods) {
  const states = new WeakMap();
  function stateOf(instance) {
    if (!states.has(instance)) throw new TypeError(`this is not an Intl.${kind}`);
    return states.get(instance);
  }
  function Service(locales, given) {
    if (!new.target) return new Service(locales, given);
    const recipe = recipeOf(kind, locales, given);
    serve(recipe, "nothing");
    states.set(this, { recipe });
  }
  methods.resolvedOptions = (recipe) => JSON.parse(serve(recipe, "options"));
  for (const [name, method] of Object.entries(methods)) {
    function get() {
      const state = stateOf(this);
      return (state.bound ??= (first, second) => method(state.recipe, first, second));
    }
    function value(first, second) {
      return method(stateOf(this).recipe, first, second);
    }
    if (name === bound) Object.defineProperty(Service.prototype, name, { get, configurable: true });
    else define(Service.prototype, { [name]: value });
  }
  Object.defineProperty(Service, "name", { value: kind });
  Object.defineProperty(Service.prototype, Symbol.toStringTag, { value: `Intl.${kind}`, configurable: true });
  define(Service, { supportedLocalesOf: (locales) => canonical(locales, ([, isAvailable]) => isAvailable) });
  define(Intl, { [kind]: Service });
}

const compare = (recipe, left, right) => serve(recipe, "order", asText(left), asText(right));

/** `convert` gives the host's arguments for a value. */
const formatting = (convert) => ({
  format: (recipe, value) => serve(recipe, "text", convert(value)),
  formatToParts: (recipe, value) => partsOf(serve(recipe, "parts", convert(value))),
});
const RANGES = {
  formatRange: () => unsupported("formatRange"),
  formatRangeToParts: () => unsupported("formatRangeToParts"),
};

function relative(recipe, wanted, amount, unit) {
  if (!Number.isFinite(+amount)) throw new RangeError("the amount of time must be finite");
  return serve(recipe, wanted, numberText(+amount), unit);
}
const singular = (unit) => asText(unit).replace(/s$/, "");

service("Collator", "compare", { compare });
service("DateTimeFormat", "format", { ...formatting(timeText), ...RANGES });
service("NumberFormat", "format", { ...formatting(exactText), ...RANGES });
service(
  "ListFormat",
  undefined,
  formatting((items = []) => [...items].map((item) => (typeof item === "string" ? asText(item) : null))),
);
service("PluralRules", undefined, {
  select: (recipe, number) => serve(recipe, "text", numberText(+number)),
  selectRange: () => unsupported("selectRange"),
});
service("RelativeTimeFormat", undefined, {
  format: (recipe, amount, unit) => relative(recipe, "text", amount, singular(unit)),
  formatToParts: (recipe, amount, unit) =>
    partsOf(relative(recipe, "parts", amount, singular(unit))).map((part) =>
      part.type === "literal" ? part : { ...part, unit: singular(unit) },
    ),
});

function receiver(text) {
  if (text === undefined || text === null) throw new TypeError(`${text} is not a string`);
  return `${text}`;
}

function inCase(text, locales, wanted, plain) {
  const [tag] = canonical(locales, () => true);
  // Only these languages have rules of their own. A lone surrogate has no case, and cannot cross.
  if (!/^(az|el|hy|lt|tr)\b/.test(tag)) return plain.call(text);
  return text.replace(/\P{Surrogate}+/gu, (piece) => changeCase(tag, wanted, piece));
}

function dateText(date, locales, given, shows) {
  const time = Date.prototype.getTime.call(date);
  if (Number.isNaN(time)) return "Invalid Date";
  return serve(recipeOf("DateTimeFormat", locales, given, shows), "text", `${time}`);
}

const numeral = (number, locales, given) =>
  serve(recipeOf("NumberFormat", locales, given), "text", numberText(number));

const listText = (items, length, locales, given) =>
  Array.from({ length }, (_, at) => items[at]?.toLocaleString(locales, given)).join();

const exported = {
  Intl,
  localeCompare: (text, other, locales, given) =>
    compare(recipeOf("Collator", locales, given), receiver(text), other),
  upperCase: (text, locales) => inCase(receiver(text), locales, "upper", String.prototype.toUpperCase),
  lowerCase: (text, locales) => inCase(receiver(text), locales, "lower", String.prototype.toLowerCase),
  dateAndTime: (date, locales, given) => dateText(date, locales, given, "both"),
  date: (date, locales, given) => dateText(date, locales, given, "date"),
  time: (date, locales, given) => dateText(date, locales, given, "time"),
  number: (number, locales, given) => numeral(Number.prototype.valueOf.call(number), locales, given),
  bigInt: (number, locales, given) => numeral(BigInt.prototype.valueOf.call(number), locales, given),
  list: (items, locales, given) => listText(items, items.length, locales, given),
  typedList(items, locales, given) {
    // This throws for all but a sound typed array.
    const { length } = [...Uint8Array.prototype.keys.call(items)];
    return listText(items, length, locales, given);
  },
};
