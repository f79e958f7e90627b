// Indexes: running their functions over documents, and `ctx.index`.

const askIndex = host(Call.Index);
const INDEX_PARTS = ["prefix", "version", "key", "keys", "sum"];
const PAGE_OPTIONS = [...LIST_OPTIONS, "through", "startsWith", "ids"];

/** A function for each index, which gives a document's entry. Its `scope` is the index's prefix and version. */
function adoptIndexes(definitions) {
  const functions = { __proto__: null };
  for (const [name, definition] of Object.entries(definitions)) {
    const { prefix, version, key, keys, sum } = options(definition, `the index "${name}"`, INDEX_PARTS);
    const hasFunctions = typeof (key ?? keys) === "function" && typeof (sum ?? key ?? keys) === "function";
    if (typeof prefix !== "string" || !hasFunctions || (key && keys))
      throw new TypeError(
        `the index "${name}" needs a string "prefix" and either a function "key" or a function "keys", and may have a function "sum"`,
      );
    if (version !== undefined && typeof version !== "string" && !Number.isFinite(version))
      throw new TypeError(`the version of the index "${name}" must be a number or a string`);
    const scope = [prefix, version?.toString()];
    functions[name] = Object.assign((_, id) => entryOf(definition, get(id), id), { scope });
  }
  return functions;
}

function entryOf(index, value, id) {
  try {
    const keys = index.keys ? listOfKeys(index.keys(value, id) ?? []) : [index.key(value, id)];
    if (keys[0] === undefined) return null;
    const amount = index.sum?.(value, id) ?? 0;
    if (!Number.isFinite(amount)) throw new TypeError(`sum gave ${show(amount)}, which is no finite number`);
    for (let at = 0; at < keys.length; at++) keys[at] = checkedKey(keys[at]);
    keys.push(amount);
    return keys;
  } catch (error) {
    // The host tells these as limits.
    if (error instanceof InternalError) throw error;
    return messageOf(error).slice(0, 500).toWellFormed();
  }
}

/** A lone part, such as a tag, stands for the key that has only it. The host drops the duplicates that are left. */
function listOfKeys(given) {
  if (typeof given !== "object" || !(Symbol.iterator in given))
    throw new TypeError(`keys must give an array or a set of keys, not ${show(given)}`);
  const keys = new Set(given);
  keys.delete(undefined);
  return Array.from(keys, (key) => (Array.isArray(key) ? key : [key]));
}

const isPart = (part) =>
  typeof part === "string"
    ? part.isWellFormed()
    : part === null || typeof part === "boolean" || Number.isFinite(part);

function refuseKey(key) {
  throw new TypeError(`a key must be an array of strings, numbers, booleans and nulls, not ${show(key)}`);
}

/** As in JSON, a part that is undefined is null. An iterator or a callback would cost more than most handlers' own code. */
function checkedKey(key) {
  if (!Array.isArray(key)) refuseKey(key);
  const parts = [];
  for (let at = 0; at < key.length; at++) {
    parts[at] = key[at] ?? null;
    if (!isPart(parts[at])) refuseKey(key);
  }
  return parts;
}

const keyAt = (cursor) =>
  cursor === undefined || cursor === null ? undefined : checkedKey(cursor.key ?? cursor);

const ENTRIES_IN_A_STEP = 10_000;

function entriesOf(ids, ask) {
  if (!Array.isArray(ids)) throw new TypeError(`\`ids\` must be an array of ids, not ${show(ids)}`);
  const [wanted, found] = [new Set(ids), []];
  for (let entries = ask(ENTRIES_IN_A_STEP); ; entries = ask(ENTRIES_IN_A_STEP, entries.at(-1))) {
    for (const entry of entries) if (wanted.has(entry[0])) found.push(entry);
    if (entries.length < ENTRIES_IN_A_STEP) return found;
  }
}

ctx.index = (name) => ({
  count: (prefix = []) => askIndex(name, checkedKey(prefix))[0],
  sum: (prefix = []) => Number(askIndex(name, checkedKey(prefix))[1]),
  list(prefix = [], given = {}) {
    const { startsWith, after, through, ids, limit, reverse } = options(
      given,
      "an index's list",
      PAGE_OPTIONS,
    );
    const start = checkedKey(prefix);
    const from = keyAt(after);
    const to = keyAt(through);
    const ask = (most, last = [after?.id, from]) =>
      askIndex(name, start, true, startsWith, last[1], last[0], to, through?.id, most, !!reverse);
    const entries = ids === undefined ? ask(limit) : entriesOf(ids, ask).slice(0, limit ?? undefined);
    const values = getMany(entries.map((entry) => entry[0]));
    return entries.map((entry, at) => ({ id: entry[0], key: entry[1], value: values[at] }));
  },
});
