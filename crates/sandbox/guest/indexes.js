// Indexes: running their functions over documents, and `ctx.index`.

const askIndex = host(Call.Index);
const INDEX_PARTS = ["prefix", "key", "sum"];

/** A function for each index, which gives a document's entry. It has the index's `prefix`. */
function adoptIndexes(definitions) {
  const functions = { __proto__: null };
  for (const [name, definition] of Object.entries(definitions)) {
    const { prefix, key, sum } = options(definition, `the index "${name}"`, INDEX_PARTS);
    if (typeof prefix !== "string" || typeof key !== "function" || typeof (sum ?? key) !== "function")
      throw new TypeError(
        `the index "${name}" needs a string "prefix" and a function "key", and may have a function "sum"`,
      );
    functions[name] = Object.assign((_, id) => entryOf(definition, get(id), id), { prefix });
  }
  return functions;
}

function entryOf(index, value, id) {
  try {
    const key = index.key(value, id);
    if (key === undefined) return null;
    const amount = index.sum?.(value, id) ?? 0;
    if (!Number.isFinite(amount)) throw new TypeError(`sum gave ${show(amount)}, which is no finite number`);
    return [checkedKey(key), amount];
  } catch (error) {
    // The host tells these as limits.
    if (error instanceof InternalError) throw error;
    return messageOf(error).slice(0, 500).toWellFormed();
  }
}

/** As in JSON, a part that is undefined is null. */
function checkedKey(key) {
  const isPart = (part) =>
    part === null ||
    typeof part === "boolean" ||
    Number.isFinite(part) ||
    (typeof part === "string" && part.isWellFormed());
  const parts = Array.isArray(key) ? Array.from(key, (part) => part ?? null) : undefined;
  if (!parts?.every(isPart))
    throw new TypeError(`a key must be an array of strings, numbers, booleans and nulls, not ${show(key)}`);
  return parts;
}

ctx.index = (name) => ({
  count: (prefix = []) => askIndex(name, checkedKey(prefix))[0],
  sum: (prefix = []) => Number(askIndex(name, checkedKey(prefix))[1]),
  list(prefix = [], given = {}) {
    const { after, limit, reverse } = options(given, "an index's list", LIST_OPTIONS);
    const past = after === undefined || after === null ? undefined : checkedKey(after.key ?? after);
    const entries = askIndex(name, checkedKey(prefix), true, past, after?.id, limit, !!reverse);
    const values = getMany(entries.map((entry) => entry[0]));
    return entries.map((entry, at) => ({ id: entry[0], key: entry[1], value: values[at] }));
  },
});
