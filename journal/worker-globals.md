# A worker's globals

## The problem

Ordinary packages failed for two reasons. esbuild took their builds for browsers, and for development: remark's decodes
entities with a DOM element, and React's reads the clock. And they named globals that do no I/O but that we lacked:
`AbortController` (xstate), `Buffer` (csv-parse), `self` (joi), and a `setTimeout` that is never called (bcryptjs).

## Where the globals live

| Option | |
|---|---|
| Polyfills from npm, which the bundler injects | Not built. A file with no imports is deployed without Node.js, and over HTTP with no bundler at all. |
| Evaluated at build time, as `URL` and `Intl` are | Not built. They would take room from every machine's first 3 MiB, and each collection would walk and dirty them. |
| Bytecode on the host, evaluated on first use | Built. Alone, it costs each run that uses `Buffer` 500 µs, and `AbortController` 130 µs. |
| Also before the module, if that names the global | Built. The library is then in the snapshot, and the same run with `Buffer` takes 17.5 µs. |

"Names" means an instruction that reads that global variable, as the engine loads the bytecode. A search of the text, or of the
atoms, would charge a program for `ArrayBuffer` or for a field called `performance`. `crypto.subtle` is a field, so a run that uses it
evaluates it, unless the module has. The bytecode has 61 KB in all, and none is in a guest's memory until then.

The globals are accessors that replace themselves. The engine's own lazy properties would look more like plain ones, but
their initialiser must not change the object, and a library that reads another lazy global does.

CPU time for a run, the best of 196 rounds of `benches/runs.rs`, with the host's code at opt-level 1, on a shared machine:

| A program that names none | Before | After |
|---|---|---|
| Returns 1 | 8.5 µs | 8.1 µs |
| Changes a document | 13.9 µs | 13.5 µs |
| Logs a line | 11.2 µs | 10.5 µs |
| Makes 6,000 objects | 1.16 ms | 1.06 ms |
| Makes 40,000, and so collects | 8.3 ms | 7.9 ms |

The differences are noise. Instructions were not counted, since the compiler's process did not start under callgrind.
SHA-256 takes 88 µs for 64 bytes, most of it for the library, and 2.4 ms for 1 MB. Bytes go to `ring` in Base64, 48 KiB a call,
so that a run can be paused or ended between two.

## Timers

| Option | |
|---|---|
| They throw when called | That serves bcryptjs's `hashSync`, but not the many packages that yield with `setTimeout(f, 0)`, or that set a guard and clear it. |
| A clock of the run's own, which jumps to the next timer | A reminder in an hour would be sent at once, and nothing would say so. |
| Timers that are left are dropped | The reminder would be lost, and nothing would say so. |
| Those without a delay fire. Any other fails the run, unless it is cleared | Built first. A program that sets a cache's expiry only if it finds timers had worked on 0.3.0 and now failed, even to load. So did lru-cache with a `ttlResolution`. |
| Drop them if the module has a `typeof setTimeout` | Not built. One package's test would hide the loss of the program's own reminder. |
| Try out a handler's timers once its result is taken, and fail only if one calls the host to write, send or log | Built. All else that a callback can change is memory, which is reset anyway. The types still allow no delay. |

A debounce never reaches its write while the clock stands still, so a chain of timeouts that goes on for ten rounds fails too. An interval that would first
write at its eleventh turn is lost unnoticed. A program that awaits a delay only if it finds timers still fails: nothing tells it from a real wait.

Intervals at first never fired. rxjs's `asyncScheduler` uses one without a delay, and clears it in its first turn.

## Packages that it was not written for

After the globals were written, 54 uses of about 50 popular packages were compared with Node.js on a cluster. 51 agreed at once, among them
jose, aws4fetch, hono, effect, cheerio, pdf-lib, jszip, xlsx, iconv-lite and React's streams. rxjs is above. Two still fail:
turndown's `browser` field asks for a DOM, and @js-temporal/polyfill formats a date in the Indian calendar as it loads.

We had taken ISO's calendar for another name of the Gregorian. Node.js writes its dates as 2027-01-15 in every language, so whole dates in numbers now are.
Its dates with a month's name lose that name, and there we keep the Gregorian wording.

The differential test found one fault in the streams: a write must reach an idle sink at once, or an `abort` that follows it drops it.
The streams do not take the standard's number of microtasks, and a writer's `closed` is rejected before a write that is under way has ended.

## Packages that worked before

A new global can break a package that had done without it. 42 uses of 40 packages were run on 0.3.0 and on the new build, each in a handler and in a query.
One had broken: cbor-x, once it finds `Buffer`, calls `new Buffer.allocUnsafeSlow()`, and ours was an arrow function. Made-up programs broke on
`performance.mark`, `self.addEventListener` and `navigator.onLine`, which now exist.

## Not built

`CompressionStream`, `URLPattern`, readers with their own buffers, and the rest of `crypto.subtle`. None of those packages needed them. `process` stays
undefined, since packages take it for a sign of Node.js.

## Timers, in full

Time stands still in a run, and `performance.now()` is 0. A timer with a delay of at most 1 ms fires within the same run, once its
promises have nothing left to do. A longer one never fires. To do something later, use `ctx.send` with `delayMs`.

| A longer timer that is not cleared | |
|---|---|
| The run's result waits for it | The run fails. |
| A handler has set it, and it would write, send, cancel, request, reject, log or throw | The run fails. To see that, the callback is tried out once the result has been taken, and an interval's ten times. |
| A handler has set it, and it keeps setting another, as a debounce does | The run fails. |
| Any other, such as a cache's expiry, or one that the module sets as it loads | It is dropped. |

As in a worker, a timer is a number, so it has no `unref`.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**A program's globals**

It is tested against Node.js, down to the order of `sort`. The two differ in errors' messages and stacks, the `toString` of functions and dates, and the parsing of some dates that are not in ISO's form.

**A program's globals: timers**

The run fails if its result waits for a longer timer, or if a handler leaves one that would write, send, log, throw or keep setting timers. Others, such as a cache's expiry, are dropped. To tell which, they are tried out in the order in which they are due, under a clock that moves. An interval gets a hundred turns, the last a year later. If it still goes on, the run fails if anything that it has left holds `ctx`.

**A program's globals: packages**

- luxon's dates without a year and, in a named zone without an offset, its week dates and local times that come twice;
- yjs's `new Y.Doc()`, so have the handler store the text beside the update;
- valibot's `cache` with a `maxAge`.

**A program's globals: limits**

A call to `Intl` or `URL` takes at most 256 KiB of text (half as many characters beyond Latin-1), with 256 combining marks in a row and 4,096 non-ASCII bytes in a host. An HMAC key has about 140 KiB at most, and 1,024 `TextDecoder`s can be streaming at once.
