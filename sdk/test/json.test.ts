import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, ExactNumber, parse, stringify } from "tidewell";
import { ROOT, run } from "./support.js";

test("integers beyond 2^53 are BigInts, and nothing else is", () => {
  const text =
    '[9007199254740992,9007199254740993,-9007199254740993,0.12345678901234566,1e+21,"9007199254740993",' +
    '{"9007199254740993":"\\"9007199254740993\\\\"}]';
  const expected = [
    2 ** 53,
    2n ** 53n + 1n,
    -(2n ** 53n) - 1n,
    0.12345678901234566,
    1e21,
    "9007199254740993",
  ];
  assert.deepEqual(parse(text), [...expected, { "9007199254740993": '"9007199254740993\\' }]);
  assert.deepEqual(parse(stringify(parse(text))), parse(text));
  assert.equal(parse("18446744073709551616"), 2n ** 64n);
  assert.equal(stringify([2n ** 64n, 2 ** 64, 5n]), "[18446744073709551616,1.8446744073709552e+19,5]");
});

test("a number that would be rounded keeps its text, and no other spelling does", () => {
  for (const text of [
    "0.12345678901234567",
    "9007199254740993.50",
    "1e999",
    "-1E-999",
    "7".repeat(300_001),
  ]) {
    const [number] = parse(`[${text}]`);
    assert.ok(number instanceof ExactNumber);
    assert.deepEqual([+number, `${number}`, stringify({ number })], [+text, text, `{"number":${text}}`]);
  }
  const plain = "[1.500000000000000000,100e298,0e999,0.000000000000000000001,5e-324]";
  assert.deepEqual(parse(plain), JSON.parse(plain));
  for (const bad of ["[01e999]", "{1e999:1}", '["1e999]', "[1e999.5]"])
    assert.throws(() => parse(bad), SyntaxError);
  assert.throws(() => new ExactNumber('1,"a":2'), TypeError);
});

test("a long text with one large number needs little memory", async () => {
  const code = `import { parse } from "./sdk/src/json.ts";
    const row = JSON.stringify({ text: "some words ".repeat(700) });
    console.log(parse(\`[\${Array(2000).fill(row)},1700000000000000,9007199254740993]\`).length);`;
  const flags = ["--max-old-space-size=200", "--import=tsx", "--input-type=module", "--eval", code];
  assert.equal(await run(process.execPath, flags, ROOT), "2002");
});

test("__proto__ stays a plain key", () => {
  const text = '{"__proto__":{"a":9007199254740993}}';
  assert.equal(stringify(parse(text)), text);
  assert.equal(parse(text).a, undefined);
});

test("of a repeated key the last counts, null too", () => {
  const text = '{"a":1,"a":2,"b":1,"b":null,"constructor":1,"isLosslessNumber":true}';
  assert.equal(stringify(parse(text)), JSON.stringify(JSON.parse(text)));
});

test("a large document full of escapes is read", () => {
  const value = { text: '"\n'.repeat(250_000), big: 2n ** 60n };
  assert.deepEqual(parse(stringify(value)), value);
});

test("what JSON would lose is refused", () => {
  for (const value of [
    NaN,
    { price: Infinity },
    [new Map([[1, 2]])],
    new Set([1]),
    Promise.resolve(),
    () => 1,
    { total: () => 1 },
    [Symbol("lost")],
    new Blob(["text"]),
    new ArrayBuffer(1),
    new URLSearchParams("a=1"),
    Object.assign(new Error("lost"), { code: 1 }),
    new Map([[1, 2]]).values(),
    /pattern/,
    { at: new Date(NaN) },
  ]) {
    assert.throws(() => stringify(value), TypeError);
  }
  assert.equal(stringify({ at: new Date(0), gone: undefined }), '{"at":"1970-01-01T00:00:00.000Z"}');
});

test("a listing refuses half of a surrogate pair", async () => {
  const client = new Client({ url: "http://127.0.0.1:1", space: "s", token: "t" });
  await assert.rejects(client.list("\ud83d").next(), TypeError);
});
