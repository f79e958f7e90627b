# What test262 found

**Method.** Each test of `language` and `built-ins` (commit be13516fb6) was deployed to a node and run as a handler, in a strict function, or as the module if it is one. Left out were those that need sloppy mode, imports, other realms, tail calls, decorators, shared memory or `Temporal`. The failures were run again in Node.js 26 in the same wrapping. The runner and the tests are not in the repository.

| Of 38,812 tests | 0.2.0 | Now |
|---|---|---|
| Failed | 249 | 181 |
| Of those, passed by Node.js | 74 | 10 |

**Mended:**

| Tests | Fault |
|---|---|
| 39 | The sandbox followed a handler's promise with `Promise.resolve` and `then`, which a program may have replaced. It now awaits it. |
| 16 | Our `toLocale…` methods and `localeCompare` had the wrong `length`. `toLocaleString` of an array followed its growth, and that of a typed array took anything. |
| 6 | [A plain iterator was not closed](for-await-did-not-wait-for-cleanup.md) when a promise from it was rejected. |
| 4 | [A run waited for its turn to grow](a-large-run-never-got-its-turn.md) for over 20 s. |
| 1 each | A literal's computed key was converted after its value was computed. A tagged template's strings were not frozen, once read from bytecode. [`(f) = function () {}`](a-comparison-was-read-as-a-type.md) got a name. |

**Left.** Of the ten, five pass a run's limits, and five look at a function's text, which holds no source by design. Of the 171 that Node.js fails too, 87 need `Promise.allKeyed` or `allSettledKeyed`, and 37 use `await` as a name. Nearly all others need a script's global scope, or count the promise that the handler returns.

Named as TypeScript, the tests gave no further wrong value. 28 more were refused, for a name declared twice or a setter with a default.

test262 showed none of the faults of `continue`, of a throw in a loop, or of `==` on long strings.

**Tests.** `what_the_sandbox_adds_to_the_engine_keeps_to_the_language`, and those of the pages linked above.
