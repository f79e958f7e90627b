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

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Command line**

- A JSON argument is the text itself, `@FILE`, or `-` for standard input. Its numbers stay exactly as written.
- If the output's reader leaves, `list`, `export`, `watch`, `logs`, `changes` and `dev` end. Other commands finish their work.
- `watch` and `logs --follow` outlast outages, and end when the token expires. `watch` prints the whole state again when it reconnects, and `logs` all lines if a restore has undone its last. A space keeps only its last 1,000 lines, so `logs --follow` can miss some of a burst. It then says how many on standard error.
- `failures retry` and `failures dismiss` go on after an id that is refused, name it, and fail at the end. With [`--all`](../docs/bulk.md#retrying-or-dismissing-all-failures) they only count those.
- If its stream is silent for 6 s, as behind a proxy that buffers, `watch` polls once a second, and prints the whole state at each change. It tries the stream again every two minutes.

**Command line: finding the cluster**

An empty URL or token is an error. The command works through [proxies](../docs/proxies.md). It tries node after node for 30 s (`status` for 5 s), unless all refuse its connection, and no write takes effect twice. If it cannot tell whether a write took effect, its error says so.

**Command line: projects**

`tidewell deploy` gives each space its programs in one commit, and changes no space if any program is refused. `--dry-run` only checks that, and names the pending events and timers that would lose their handler. `--prefix` makes a [release](../docs/releases.md) for many spaces. Until an [upgrade](../docs/upgrades.md) from 0.5.0 has been finalized, programs go one by one.

- If a space was given its own value for one of those four, by `deploy FILE` or over HTTP, `deploy` keeps it and says so. `--reset` gives it the project's, and a project's `can` or `limits` always replaces the lack of one. To tell, `deploy` uses the program's `annotation`.
- The commands find the project, its space and its `.tidewell` from a subfolder too.
- Within the project, `deploy FILE` and `upgrade` give one of its files the same code as `deploy` does.

**Command line: `tidewell dev`**

It runs the project on a one-node cluster of its own, whatever `TIDEWELL_URL` says, and prints logs and failed events. When you save a file, it deploys what changed and reloads open pages. A program with an error keeps its last good code. Delete `.tidewell` to start afresh.

Use it only for development, since any process on the machine can get that token. It listens on loopback alone, and refuses other host names, and origins that `--allow-origin` does not name.

**Command line: a local cluster**

`tidewell cluster up` runs three nodes on loopback until you stop it, and goes on if one dies. Run again on the same folder, it reopens the data. `tidewell cluster add` starts one more node. [Operations](../docs/operations.md) covers `tidewell node` and the other `cluster` commands.

| In the folder | |
|---|---|
| `cluster.json` | `{ token, nodes: [{ name, role, url, pid, data, command }] }`, written once every node is ready, and for its owner alone. A node's `command` starts it again. |
| `secret`, `layout.json` | The cluster's secret, and its nodes' options. |
| `NAME/`, `NAME.log` | Each node's data and log. |

**The npm package: a typed client**

| Option of `Client` | |
|---|---|
| `url` | One or more nodes, or a proxy. Spell them as `GET /v1/cluster` does, and the client finds the space's leader. |
| `token` | A [token](../docs/tokens.md), or a function that gets one, which is called again before the token expires and when it is refused. A 401 is final only from two nodes, if `url` has so many. |
| `timeoutMs` | How long a call keeps trying; 30 s by default. Raise it for large writes on a slow link. |

| Of `client.program<typeof P>(name)` | |
|---|---|
| `query(name, args)`, `watchQuery(name, args, listener)` | The same for a [query](../docs/indexes.md#queries). While that is not deployed or cannot load, its watch asks again every 1 to 2 s. |

Results have the types that are left after JSON, so a `Date` is a `string`. Nothing checks a payload at run time, so a handler must check what it does not trust. To order two events, await the first one's `post`, or put both into one batch.

For throughput, keep one client for a space, and make calls without awaiting each. Reads then take turns, 256 at a time. Writes and posts share a WebSocket, at about a twentieth of the CPU time of `fetch`. While idle, it keeps no script alive. Beyond 100,000 under way, a call fails with `overloaded`.

**The npm package: documents**

An integer beyond ±2^53 is an exact `BigInt`, also with the exported `parse` and `stringify`. A value that is not JSON, such as `NaN`, a function, a `Map`, a `Blob` or an invalid `Date`, is a `TypeError`, and nothing is sent.

**The npm package: watches**

`watch({ ids, prefixes }, listener, options)` gives the listener the whole watched state, at once and after changes. It may skip states, but not the last, and never goes back, unless the space is [rolled back](../docs/snapshots.md). A snapshot never changes, and shares unchanged documents and rows with the next, so do not modify them. The client reconnects for as long as it takes, until `client.close()`.

| Option | |
|---|---|
| `onCurrent(seq)` | The last snapshot holds through `seq`. That soon reaches each of this client's own commits, at the cost of a read. |
| `onEnd()` | Follows `onClose`, and an `onError` that has ended the watch. |

**The npm package: without a WebSocket**

If no WebSocket gets through, watches stream over HTTP with the same promises. They poll once a second if a proxy buffers that stream, or if a browser's connections would run short. Hidden tabs poll every 5 s, and large states less often.

**The npm package: silent nodes**

With several nodes in `url`, the client and the command leave one that hangs after about a second, or after four if they only watch. A slow handler is waited for. With a single URL it takes 7 to 10 s to notice a dead connection, and longer for a large upload.

**The npm package: retries and errors**

The client repeats each post and write under one idempotency key until it has a final answer, so it takes effect once. Every call takes `timeoutMs` and `signal`. Posts and writes also take a `key` of your own, in ASCII without spaces. The client's own keys work even if its clock is behind by more than the retention, at the cost of a further request.

A call keeps the user and tenant of its first token, and so does this client's repeat under `error.key`. If the token function gives somebody else's token meanwhile, the call goes on under its own until a node refuses that.

After an `UnavailableError` the first attempt may still arrive, so the client reports a refused repeat as another `UnavailableError`, unless the refusal [is final](../docs/http-api.md#errors-and-retries). It cannot know of a copy that a browser or proxy has sent, or of another client's attempt. So a write's refusal has `mayHaveTakenEffect` unless it is stored under the key. Mend the cause and repeat it under `error.key`, never under a new one.

A [full space's](../docs/limits.md#disk) refusal may be that of a copy which a browser or proxy has sent, while the first is still on its way. So over HTTP the client uses its key up before it throws a `RequestError`. If it cannot, or the `key` is yours, the refusal is the `cause` of an `UnavailableError`.

**The npm package: on a server**

| For | Methods |
|---|---|
| Programs | `deploy(space, name, { source, config, can, … })`, `deployAll(space, programs)`, `program`, `programs`, `removeProgram`, `schedules`, [`usage`](../docs/usage.md#usage) |
| [Spaces](../docs/spaces.md) | `spaces({ prefix })`, `tenant(space)`, and `deleteSpace(space)`, which returns the next tenant |
| [Identity providers](../docs/sign-in.md) | `addIssuer({ url, audience, space, can, … })`, `issuers()`, `removeIssuer(url)` |
| [Change feeds](../docs/change-feeds.md) | `feeds()`, `addFeed(name, { prefix, keepMs })`, `removeFeed(name)`, `changes(name, { after, part, follow })` |
| [Releases](../docs/releases.md) | `release(prefix, programs)`, `rollback(prefix, to)`, `releases(prefix)` and more |
| Pending work | `timers(space)`, `cancelTimer(space, id)`, `requests(space)`, `cancelRequest(space, id)` |
