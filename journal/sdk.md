# The developer's side: the package, projects and `dev`

The aim was five minutes from nothing to a live page for someone who knows Convex or Wrangler. Three facts
shaped it: the package is on no registry, the binary must build without Node.js, and a client library can
break "exactly once" as easily as a server can. Times are single runs on a heavily loaded 32-core VM, so
they show only orders of magnitude.

## Getting an unpublished package to the user

`"tidewell": "^0.1"` in a new project would install whatever a stranger publishes under that name.

| Option | Outcome |
|---|---|
| Embed the packed `.tgz` | Not built. It needs Node.js to build the binary, or a built file in git that can go stale. |
| Embed the sources, and strip their types with oxc in `init` | Not built. The user's `tsc` would then check our sources under the user's options. |
| Embed the sources, and let the project's own `tsc` build them | Chosen. `vendor/tidewell` is a copy of `sdk/`, so there is one package to test. |

The project's own `prepare` script builds it, and not the package's, because npm 11 warns about dependencies'
install scripts until they are approved. It was tried with npm 9.2, 10.8 and 11.19.

## When to bundle

The CLI sends a file as it is, and runs esbuild only if the cluster refuses an import. Two other ways were
considered and not built. Bundling whenever esbuild is installed makes a file's hash depend on the machine,
and needs Node.js for a file that imports nothing. Looking for imports in the CLI needs a parser, and oxc
overflows its stack on deep nesting, which is why the nodes run it in a worker process. The price is one
refused request for each bundled program, and a dependence on the refusal's first words, which a test holds.

## Stacks that name the user's files

Mapping a stack in the CLI would have left the SDK and the list of failures with the bundle's lines. So the
bundle carries an inline source map, and the compile worker composes it with the map from stripping types.
What is stored is one map of our own making; a run never parses the user's, and the stored format is
unchanged. Code that the bundler added is left out of stacks, instead of being blamed on the line before it.

## The client

**Requests use `fetch`, and only watches use the WebSocket.** Sending both over the socket (not built) would
save a page its CORS preflights. But every script on Node.js 18 and 20 would then need `ws`, and would have to
close its client in order to exit.

**Single documents go through `read` and `commit`.** `fetch` resolves the path segment `..`, even
percent-encoded, and `..` is a valid id.

**The error classes say what is known, not what the last answer was.** If an attempt goes unanswered and the
token expires before the next, the last answer is 401, though the event may be accepted. Reporting that would
invite a second post under a new key. It is an `UnavailableError` that carries the key; and after acceptance,
anything that ends the wait is a `PendingError`.

**A node that hangs.** At first a watch waited for two missed heartbeats, and the test that pauses the
client's own node took 38 s. Pinging every few seconds was rejected by arithmetic: 60,000 watchers at one ping
in 5 s are 12,000 messages a second. Now a request that fails at a node makes the socket to that node prove
itself, and the test took 23 s. A client that only watches still takes 35 s to notice.

**Exact integers.** The first parser marked large numbers with a regular expression and let `JSON.parse` do
the rest. The guess was that `lossless-json` would be much slower and would mishandle `__proto__`. Both were
wrong. On a page of 1,000 documents (129 KB, best of 300, Node.js 20):

| Parser | No large integer | One large integer |
|---|---|---|
| `JSON.parse`, which rounds | 0.67 ms | |
| Regular expression and reviver | 1.00 ms | 4.39 ms |
| `lossless-json` 4.3.3, chosen | 1.80 ms | 2.00 ms |

Its writer is not used: it takes any object with a true `isLosslessNumber` for a number, and users' documents
may have any key.

Three faults were put into the client on purpose, and each failed a test: a new key for each attempt, no check
for an older state after reconnecting, and reporting the last refusal after an unanswered attempt.

## `tidewell dev`

- Its cluster is `tidewell cluster up` in a child process that ends with its parent, so there is one launcher.
- It compares listings of the project's files every 150 ms, and waits until two agree. File notifications (not
  built) would need their own debouncing, and a filter for the cluster's own writes. From a save to the
  reloaded page in Chromium took 0.8 s.
- It hands out tokens, so it checks `Host` and `Origin`: otherwise any site that the developer has open could
  get one, by making its own name resolve to loopback.
- The page server was first written on axum. That added six crates and changed a feature of `serde_core`,
  which rebuilt nearly the whole workspace, for three routes. It now uses hyper, as the gateway does.
- Trying it in a real project showed what the tests had not asserted: where npm has not run esbuild's install
  script, a wrapper appends some 25 lines of its own stack to every syntax error. They are cut off.

## Samples that run

`sdk/test/manual.test.ts` follows the README and three pages from a freshly made release archive, changing
only the ports. A code block that is neither saved, run nor marked as skipped fails the test. Preparing
the README for it showed that its first example started a cluster with `&` and deployed at once, before
the cluster could be up.
