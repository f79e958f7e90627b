/** Names go into paths as they are. */
export function checkedName(name: string): string {
  if (typeof name === "string" && /^\w[\w.-]{0,127}$/.test(name)) return name;
  throw new TypeError(
    `${JSON.stringify(name)} is not a name: use up to 128 letters, digits, "_", "." and "-"`,
  );
}

/** So do the ids of events, timers and requests. Escapes would not do: a proxy may decode them, and then resolve `..`. */
export function checkedId(id: string, what = "an id"): string {
  if (typeof id === "string" && /^\w[\w.~-]*$/.test(id)) return id;
  throw new TypeError(`${JSON.stringify(id)} is not ${what}`);
}
