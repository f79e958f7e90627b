/** Names go into paths as they are. */
export function checkedName(name: string): string {
  if (typeof name === "string" && /^\w[\w.-]{0,127}$/.test(name)) return name;
  throw new TypeError(
    `${JSON.stringify(name)} is not a name: use up to 128 letters, digits, "_", "." and "-"`,
  );
}
