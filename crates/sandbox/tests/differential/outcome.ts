/**
 * All that the language fixes about what `compute` gives or throws. Errors' messages are each engine's own.
 * It uses nothing outside itself, since its text is put into generated programs.
 */
export function outcome(compute: () => unknown): string {
  const seen: object[] = [];
  const show = (value: unknown): string => {
    if (typeof value === "string") return JSON.stringify(value);
    if (typeof value === "function") return `function ${value.name}/${value.length}`;
    if (Object.is(value, -0)) return "-0";
    if (typeof value !== "object" || value === null) return `${typeof value} ${String(value)}`;
    if (seen.includes(value)) return `#${seen.indexOf(value)}`;
    seen.push(value);
    const parts: unknown[] = [];
    if (value instanceof Error) parts.push(value.name, value.cause);
    else if (value instanceof RegExp) parts.push(value.source, value.flags, value.lastIndex);
    else if (value instanceof Map || value instanceof Set) parts.push([...value]);
    else if (value instanceof ArrayBuffer) parts.push([...new Uint8Array(value)]);
    else if (ArrayBuffer.isView(value)) parts.push(value.buffer, value.byteOffset, value.byteLength);
    else if (Array.isArray(value)) parts.push(value.length);
    else if ([Date, Number, String, Boolean, BigInt].some((it) => value instanceof it))
      parts.push(value.valueOf());
    const kind = `${Object.prototype.toString.call(value)} ${Object.getPrototypeOf(value)?.constructor?.name}`;
    const members = Object.entries(value).map(([key, member]) => `${show(key)}: ${show(member)}`);
    return `${kind}(${parts.map(show)}) {${members}}`;
  };
  try {
    return show(compute());
  } catch (error) {
    return `throws ${error instanceof Error ? error.name : show(error)}`;
  }
}
