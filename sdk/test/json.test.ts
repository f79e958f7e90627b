import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, parse, stringify } from "tidewell";

test("integers beyond 2^53 are BigInts, and nothing else is", () => {
  const text =
    '[9007199254740992,9007199254740993,-9007199254740993,0.12345678901234567,1e+21,"9007199254740993",' +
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
