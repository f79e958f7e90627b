// Users' JSON, read and shown as it was written.
import { code, folded, h, shorten } from "./dom.js";

/** Its end may have been cut off. */
const STRING = /"([^"\\]*(?:\\.[^"\\]*)*)("|\\?$)/g;
const STRING_OR_KEY = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?/g;
/** JavaScript would move a key of digits to the front, so it carries a `~` from reading to showing. */
const MARKED = /^~*\d+$/;
const LINE_LENGTH = 100;

function changeMarkedKeys(text: string, change: (key: string) => string): string {
  return text.replace(STRING_OR_KEY, (whole, string: string, colon?: string) => {
    const key = colon && JSON.parse(string);
    return colon && MARKED.test(key) ? `"${change(key)}"${colon}` : whole;
  });
}

/** Where the browser can, a number that JavaScript would change is shown as it was written. */
export function parse(text: string) {
  const { rawJSON } = JSON as { rawJSON?: (text: string) => unknown };
  const marked = changeMarkedKeys(text, (key) => `~${key}`);
  return JSON.parse(marked, (_, value, context?: { source: string }) =>
    typeof value === "number" && rawJSON && context && String(value) !== context.source
      ? rawJSON(context.source)
      : value,
  );
}

/** Text that runs from right to left would else carry the punctuation and numbers around its string along. */
function withStringsIsolated(text: string): Node {
  const nodes = h("span");
  let end = 0;
  for (const { 1: content = "", index = 0 } of text.matchAll(STRING)) {
    if (!/[^ -~]/.test(content)) continue;
    nodes.append(text.slice(end, index + 1), h("bdi", {}, content));
    end = index + 1 + content.length;
  }
  nodes.append(text.slice(end));
  return nodes;
}

/** The text of a value from `parse`. */
export const written = (value: unknown, indent = 0): string =>
  changeMarkedKeys(JSON.stringify(value, null, indent) ?? "", (key) => key.slice(1));

/** Of an object from `parse`. */
export const entriesOf = <Value>(object: Record<string, Value>): [string, Value][] =>
  Object.entries(object).map(([key, value]) => [MARKED.test(key) ? key.slice(1) : key, value]);

/** One line, which opens to the whole value if it is long. The value is from `parse`. */
export function json(value: unknown) {
  const line = written(value);
  const summary = code(withStringsIsolated(shorten(line, LINE_LENGTH)));
  return line.length <= LINE_LENGTH ? summary : folded(summary, withStringsIsolated(written(value, 2)));
}
