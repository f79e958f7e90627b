// JSON values that keep their identity while they are equal, so that a page redraws only what has changed.
import type { Untyped } from "./context.js";

/** An edit may give such as a Date, whose fields say nothing of its value. */
const isComposite = (value: Untyped): boolean =>
  typeof value === "object" && value !== null && typeof value.toJSON !== "function";

export function copyOf(value: Untyped): Untyped {
  if (!isComposite(value)) return value;
  if (Array.isArray(value)) return value.map(copyOf);
  const copy = { ...value };
  for (const key in copy) if (isComposite(copy[key])) copy[key] = copyOf(copy[key]);
  return copy;
}

/** A value equal to `next`, made of as much of `old` as can be. Rows of a list are matched by `id`. */
export function reusing<Value>(old: Untyped, next: Value): Value;
export function reusing(old: Untyped, next: Untyped): Untyped {
  if (old === next || !isComposite(old) || !isComposite(next)) return next;
  if (Array.isArray(old) !== Array.isArray(next)) return next;
  return Array.isArray(next) ? reusingRows(old, next) : reusingFields(old, next);
}

function reusingRows(old: Untyped[], next: Untyped[]): Untyped[] {
  let byId: Map<unknown, unknown> | undefined;
  const rows = next.map((row, index) => {
    if (row?.id === old[index]?.id) return reusing(old[index], row);
    byId ??= new Map(old.map((row) => [row?.id, row]));
    return reusing(byId.get(row?.id), row);
  });
  const isMadeOf = (list: unknown[]) =>
    list.length === rows.length && rows.every((row, at) => row === list[at]);
  return isMadeOf(old) ? old : isMadeOf(next) ? next : rows;
}

function reusingFields(old: Untyped, next: Untyped): Untyped {
  const [oldKeys, keys] = [Object.keys(old), Object.keys(next)];
  let [isSame, result] = [oldKeys.length === keys.length, next];
  keys.forEach((key, index) => {
    const field = Object.hasOwn(old, key) ? reusing(old[key], next[key]) : next[key];
    isSame &&= key === oldKeys[index] && field === old[key];
    if (field === next[key]) return;
    if (result === next) result = { ...next };
    result[key] = field;
  });
  return isSame ? old : result;
}
