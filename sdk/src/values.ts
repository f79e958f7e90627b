// JSON values that keep their identity while they are equal, so that a page redraws only what has changed.
import type { Untyped } from "./context.js";
import { ExactNumber } from "./numbers.js";

/** An edit may give such as a Date, whose fields say nothing of its value. */
const isComposite = (value: Untyped): boolean =>
  typeof value === "object" &&
  value !== null &&
  typeof value.toJSON !== "function" &&
  !(value instanceof ExactNumber);

export function copyOf(value: Untyped): Untyped {
  if (!isComposite(value)) return value;
  if (Array.isArray(value)) return value.map(copyOf);
  const copy = { ...value };
  for (const key in copy) if (isComposite(copy[key])) copy[key] = copyOf(copy[key]);
  return copy;
}

/** The order of fields counts, since a page can show it. */
export function isEqual(a: Untyped, b: Untyped): boolean {
  if (a === b) return true;
  if (a instanceof ExactNumber) return b instanceof ExactNumber && a.text === b.text;
  if (!isComposite(a) || !isComposite(b) || Array.isArray(a) !== Array.isArray(b)) return false;
  if (Array.isArray(a)) return a.length === b.length && a.every((row, at) => isEqual(row, b[at]));
  const keys = Object.keys(b);
  let at = 0;
  for (const key in a) if (key !== keys[at++] || !isEqual(a[key], b[key])) return false;
  return at === keys.length;
}

/** A value equal to `next`, made of as much of `old` as can be. Rows of a list are matched by `id`. */
export function reusing<Value>(old: Untyped, next: Value): Value;
export function reusing(old: Untyped, next: Untyped): Untyped {
  if (isEqual(old, next)) return old;
  if (!isComposite(old) || !isComposite(next)) return next;
  if (Array.isArray(old) !== Array.isArray(next)) return next;
  return Array.isArray(next) ? reusingRows(old, next) : reusingFields(old, next);
}

function reusingRows(old: Untyped[], next: Untyped[]): Untyped[] {
  let byId: Map<unknown, unknown> | undefined;
  return next.map((row, index) => {
    if (row?.id === old[index]?.id) return reusing(old[index], row);
    byId ??= new Map(old.map((row) => [row?.id, row]));
    return reusing(byId.get(row?.id), row);
  });
}

function reusingFields(old: Untyped, next: Untyped): Untyped {
  const fields = { ...next };
  for (const key in fields) if (Object.hasOwn(old, key)) fields[key] = reusing(old[key], fields[key]);
  return fields;
}
