# Comparing programs with Node.js

Four wrong answers were found one by one, each in another layer: our `structuredClone`, the parser's choice of language, the
printer, and the writer of values. So the test runs whole sources through all the layers, and asks Node.js for the answers.

`crates/sandbox/tests/differential` draws expressions from a grammar, 200 to a program, and puts seeded inputs through seven
packages. An outcome shows types, holes, `-0`, shared references and the class of an error. Some operands are
[spelt numbers](spelt-numbers.md), so the test also shows that no operation can tell one from a plain number.

## What it found

Before any fix, 2,032 of 20,000 expressions differed. The packages agreed from the start. After the four known faults, these were left:

| Difference | |
|---|---|
| `-(2n ** 63n) >= -2147483648` was true. Any negative BigInt and negative float of different binary exponents compared backwards. | Patched in the engine. It showed in 3 of 100,000 expressions. |
| `{ ..."ab" }` was empty. | Patched. |
| `2024-02-29t13:05:09z`, which RFC 3339 allows, was no date. | Patched. |
| A regular expression's `source` did not escape U+2028 and U+2029. | Patched. |
| `(f) = function () {}` names the function `f`, where the language leaves it nameless. | [Mended later](bugs/a-comparison-was-read-as-a-type.md). |
| A date's text lacks the zone's name, and errors' messages differ. | The language allows both. Changing them would change what deployed programs write. |
| A function's text lacks its source. | By design: snapshots do not hold it. |

It does not cover the order of promise jobs, or what is newer than Node.js 18.

## Which language a source is in

A deploy sends only text, and `[x<lo, x>(hi-1)]` is valid in both languages.

| Rule | |
|---|---|
| Always TypeScript | The fault. It reached every bundled package too. |
| JavaScript if it parses as that | Breaks TypeScript whose only type is in `ctx.get<number>("a")`. |
| A new field of the request | One hash would stand for two programs, and callers that leave it out still get the wrong one. |
| The source's last line, and else its names | Built. |

The last line already could name the file or hold a bundle's map, and is part of the hash. A nameless source that is valid in both
declares no types, so a type argument that names one of its variables must be a comparison. A nameless source that
compares only literals or global constants in that shape, as in `[a<0, 9>(b)]`, is refused.

## `</script>`

oxc's printer escapes it in every template, with no option against it, and a tag sees the backslash. We could skip the printer
for JavaScript, but not for TypeScript. So when the output has such an escape, we print again with a letter that the output
lacks in place of the slash, and then put the slash back.

## How a source is read

What an earlier release compiled is compiled again from its source when an executor loads it, so a deployed program gets the compiler's fixes. Derived values and indexes that 0.1.0 or 0.2.0 stored are computed again: as the nodes start if their space has an `onChange` handler, and otherwise when it is next used. `onChange` tells of those that change. If the space was still catching up with a commit that skipped triggers, they are listed as [gaps](../docs/programs.md#gaps). A program that a deploy would now refuse keeps running: as TypeScript if its language is in doubt, and otherwise as it was compiled before, without the compiler's fixes.

Stacks call the source `program.ts`, unless its last line is `//# sourceURL=NAME` or an inline source map (`//# sourceMappingURL=data:application/json;base64,…`). With a map, stacks and compile errors give the files and lines that it leads to.

A few texts mean one thing in JavaScript and another in TypeScript, such as `[a<b, c>(d)]`. So the language is chosen like this:

| Source | Read as |
|---|---|
| Its `sourceURL` ends in `.js`, `.mjs`, `.ts` or `.mts` | That language. `tidewell` adds the line to a JavaScript file. |
| It is valid in only one of the two | That one. |
| It has an inline source map | JavaScript. |
| Any other | TypeScript, unless that would take one of its variables for a type. One with such as `[a<0, 9>(b)]`, which makes sense in both, is refused. |

Namespaces and enums behave as under `tsc`, since [swc lowers them](enums-and-namespaces.md). Decorators and `accessor` are refused.

## Running the comparison

A seeded test compares random expressions, statements, patterns, sorts and JSON, the globals, and the [packages](../docs/globals.md#packages) below, with Node.js, and namespaces and enums with `tsc`. To try other seeds, run `TIDEWELL_SEEDS=FIRST,COUNT cargo test --workspace --test programs differential`. Errors' messages differ from Node's, and a date's `toString` does not name the time zone. Dates that are not in ISO's form can be read otherwise, if they have no day or a year before 100.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Programs: source**

Namespaces and enums behave as under `tsc`. Decorators, `accessor` and [a source that is ambiguous](against-node.md#how-a-source-is-read) are refused, with their line and column.
