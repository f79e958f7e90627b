// `console`, after the Console standard.

/** A value as a log shows it. Depth and width are bounded, which also ends cycles. */
function show(value, depth = 0) {
  if (typeof value === "string") return depth === 0 ? value : JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return `[Function ${value.name}]`;
  if (typeof value !== "object" || value === null) return String(value);
  if (value instanceof Error || value instanceof RegExp) return String(value);
  if (value instanceof Date) return String(value.toJSON());
  if (value instanceof Map || value instanceof Set)
    return value[Symbol.toStringTag] + show([...value], depth);
  if (depth >= 4) return Array.isArray(value) ? "[...]" : "{...}";
  const some = (items, each) => items.slice(0, 30).map(each).join(",") + (items.length > 30 ? ",..." : "");
  if (Array.isArray(value)) return `[${some(value, (item) => show(item, depth + 1))}]`;
  return `{${some(Object.keys(value), (key) => `${JSON.stringify(key)}:${show(value[key], depth + 1)}`)}}`;
}

/** A first string may have places, such as `%s`, for the values that follow. */
function line(values) {
  if (values.length > 1 && typeof values[0] === "string" && values[0].includes("%")) {
    const filled = values.shift().replace(/%[%sdifoOjc]/g, (place) => {
      if (place === "%%") return "%";
      if (values.length === 0) return place;
      const text = show(values.shift());
      if (place === "%i") return Number.parseInt(text, 10);
      if (place === "%d" || place === "%f") return Number.parseFloat(text);
      return place === "%c" ? "" : text;
    });
    values.unshift(filled);
  }
  return values.map((value) => show(value)).join(" ");
}

const log = host(Call.Log);
let indent = "";
const counts = new Map();

function logger(level) {
  return (...values) => log(level, (indent + line(values)).toWellFormed());
}

const [debug, info, logError] = ["debug", "info", "error"].map(logger);
const ignore = () => {};
/** Time stands still in a run. */
const showTime = (label = "default", ...values) => info("%s: 0ms", label, ...values);

function group(...values) {
  if (values.length > 0) info(...values);
  indent += "  ";
}

const console = {
  ...{ debug, trace: debug, info, log: info, dir: info, dirxml: info, table: info },
  ...{ time: ignore, timeLog: showTime, timeEnd: showTime },
  ...{ clear: ignore, profile: ignore, profileEnd: ignore, timeStamp: ignore },
  warn: logger("warn"),
  error: logError,
  assert: (holds, ...values) => (holds ? undefined : logError(`Assertion failed: ${line(values)}`.trimEnd())),
  group,
  groupCollapsed: group,
  groupEnd() {
    indent = indent.slice(2);
  },
  count(label = "default") {
    const count = (counts.get(`${label}`) ?? 0) + 1;
    counts.set(`${label}`, count);
    info(`${label}: ${count}`);
  },
  countReset(label = "default") {
    counts.delete(`${label}`);
  },
};
