# The benchmarks in full, in 0.4.0

[The manual](../docs/benchmarks.md) has what a reader of the figures needs. This is what it takes to build the same benchmarks again. [The main job](main-job.md) has the reasons.

## Workloads

| Command | Size | Default rate |
|---|---|---|
| `tidewell` | 9,000 spaces, 300,000 programs from 5,000 sources, 40 million documents (about 35 GB of JSON) | 25,000/s |
| `counter [--zipf]` | 9,000 spaces of 32 counters and an inbox, each with a 500 B document | 35,000/s |
| `hot [--doc-bytes 50000] [--read-all]` | 100 programs and one document | 10,000/s; large: 2,000/s, or 800/s read whole |
| `projects` | 2,000 spaces of 3 programs, 6 boards of 1 to 200 KB and 16 issues of 1 KB (about 150 MB) | 3,000/s |
| `edits [--doc-bytes 50000]` | 200 such spaces, whose boards all have that size | 1,000/s |
| `cold [--single] [--others 10]` | 4,000 programs that reach 150,000 documents, beside `tidewell` or that percentage of its spaces | 5,000/s in the other spaces |

The programs are in [`crates/lab/src/bench/programs`](../crates/lab/src/bench/programs).

**`tidewell`** draws spaces by Zipf 0.99, and different ones become popular each minute.

| Share | Program | Reads | Writes | Also |
|---|---|---|---|---|
| 50% | counter | 1 | 1 | a derived value |
| 30% | inbox | 2 | 2 | a derived value |
| 20% | approval | 5, two of them named by earlier ones | 2 | 2 effects, each handled by an inbox in another space |

- Loaded documents, the programs' own included, are log-normal in size, with a median of 350 B and a
  p99 of 8 KB. A third of their bits are random, so nothing compresses them by more than 3:1.
- One event in ten names a document that no earlier event has. When a popular space has none left, other
  spaces make up for it. The report gives the share reached, which is lower only if all are used up.
- For every ten events, a client overwrites one of the 16 documents that the space's inboxes and approvals read.

**`counter`** posts 100 B under an idempotency key. The handler rewrites its document, and 30% send one effect
to another space's inbox. Programs are drawn uniformly or by Zipf 0.99.

**`hot`** folds each event into the one document, in a way that depends on order, while a client replaces
the whole document 100 times a second. Handlers touch two fields, or with `--read-all`, every one.

**`projects`** is an application that uses most of what a program can. It draws spaces by Zipf 0.9, and different ones become popular each minute.

| Share | Event | Also |
|---|---|---|
| 12%, 8%, 15% | Inserts, deletes or moves a card, anywhere in a board | |
| 15% | Rewrites a card's text | An effect |
| 15% | Files an issue, in place of any with its id | Sets or moves its timer |
| 30% | Assigns an issue, unless it is deleted | Moves its timer; an effect and its reply |
| 5% | Deletes an issue | Cancels its timer |

- A board is one document, with a median of 4 KB and a p99 of 100 KB. Its cards have about 260 B of ids, fields and words.
  An insert into a full board drops the last card, so sizes stay as they were loaded.
- Issues are in three indexes. Each event for one reads a page, a sum and two counts, and a derived value keeps a further count.
- A timer is due after 2 to 6 s, and writes to its issue. So most fire in quiet spaces, and most are moved in busy ones.
- Triggers follow all issues and one board in six. Each effect goes to a space that is drawn anew from all the others.
- Eight keys in ten are UUIDv7, one is UUIDv4, and one is other text.

**`edits`** has only the four edits of cards, spread evenly, and no trigger, timer or effect. So an event's bytes are what one small edit
of a large document costs. In `hot` they are not: its edits share commits, and its client's writes count too.

**`cold`** first measures the other spaces alone. It then drops the cold space's lease and cache, and
posts 8,000 events to it within a second, or one with `--single`, from threads and connections of its own. Each reads its program's tree of
documents, four levels deep, 5% of them absent. The burst's figure is "all answered after", counted from its first
post, and the other spaces are measured again over that time. The stores' block caches and the kernel's page cache
are not dropped. A cluster given by `--url` needs `--allow-faults`.

## Shapes

`tidewell-lab bench shapes [NAME…]` times single operations that are large in one way, at a usual size and
at ten times that. "Growth" is the ratio of the two medians: about 10 where the work grows with the size, and 1
where it does not. `--scale` multiplies both sizes.

| Name | Usual size | Timed |
|---|---|---|
| `chain` | 1,000 derived values, each reading the one before | An event that writes the first's input, and a read of the last. |
| `fan` | 1,000 derived values on one document | An event that writes it, and then a read of their sum or an unrelated event. |
| `loop` | 1,000 documents | A handler with one `ctx.get` for each: in order, along a linked list, or scattered among 20 times as many. |
| `array` | 1,000 objects in one document | A handler that scans them, and one that changes a single one. |
| `effects` | 200 effects from one run | Until a read of each target shows them handled, in one space or in as many as there are effects. |
| `job` | 100 notifications a page | 30 pages that a client posts, and 30 that each send the next. Other posts to the space go on, and a 429 fails the run. |
| `space` | 5,000 documents | `ctx.list` in a handler; a write and a read of the derived sum of all; a write that the sum does not read. |
| `index` | 1,000 documents | Building an index; one write or 1,000, and a read of the sum that they change; a page; 1,000 new documents. |
| `direct` | 1,000 documents | A commit, a read and a listing of all; one page; one document; a document of 100 KB. |
| `deploy` | 500 functions or programs | A new source, a new config and an `upgrade`, each until a derived value shows it. |
| `packages` | 500 events, 64 at a time | A handler with no package, one beside packages that it does not use, and ones that use lodash, zod and luxon. Run it in the repository, after `npm ci`. |
| `sources` | 500 distinct sources | An event for each, 64 at a time, when they are tiny and when they have 200 KB. Give it `--code-memory 6GiB`, so that they [fit the cache](../docs/limits.md#memory). |
| `compute` | 500 items | One handler each for sorting, grouping, regular expressions, JSON, cloning, text diffs, maps and sets, and dates. |

Operations run one at a time on an otherwise idle cluster, and every answer is checked. Each is repeated for
`--each 1s` and at least three times, after one round that is not timed. "Cold" drops the space's lease and
the executor's cache before each round. Times include the generator's encoding and checking. CPU time is that of
all nodes for one round, their idle work included.

## Method

| Figure | How it is taken |
|---|---|
| Completed | Client events answered within the measured time. Effects and direct writes are not counted. |
| Post to commit | From when the event was due, in a Poisson process that waits for no answer, until `?wait=` returns its result. |
| Client | `--client http` sends one request at a time on each connection, over HTTP/1.1. `--client shared` sends them all on one WebSocket for each node, and on another whenever 1,024 are unanswered. A request goes at once, or with the others that fall due within 1 to 2 ms of the last message. Both follow the [hint to the leader](../docs/http-api.md#finding-the-leader), and use each node in turn for a space without one. |
| Miss | A 429, a 503 or a broken connection. It ranks as slower than every answer, so 1% of misses make p99 "missed". A node that takes no connection is passed over. |
| Post to effect | For up to 100 events a second: after the commit, the generator reads a document that the effect's handler writes, pausing a tenth of the wait so far between reads, until it exists. This overstates the wait, by up to a tenth, a millisecond and one read, and never understates it. |
| Post to update | With `--watchers`, for each event and each watcher of its program: from when the event was due until the first update that includes it. |
| Backlog | Each second, events that are due but unanswered, plus those whose effects wait, going by that sample. Its growth compares the medians of the first and last third of the time. |
| Within the limits | p99 to commit at most 50 ms, p99 to effect and to update at most 100 ms, and backlog growth at most 1% of the rate. |
| Per pinned core | Completed, divided by the number of `--server-cores`. |
| Per used core | Completed, divided by the CPU time of all nodes, from `/proc`. Like peak memory, which is read once a second, it needs a cluster that the benchmark started. |
| An event's CPU | The CPU time of all nodes, divided by Completed, and split by the [threads' names](cores-and-drivers.md#the-threads-in-040). So it includes effects, direct writes, the generator's reads and idle work. In JSON it is under `perEvent`, with the next row. |
| An event's bytes | Between nodes: the sums of `tidewell_net_sent_bytes_total`, `…_messages_sent_total` and `…_writes_total`, so without TCP's headers and acknowledgements. To disks: `write_bytes` of `/proc/PID/io`, which counts whole pages, and nothing on a file system in memory. |
| Generator | Its CPU use, and how late it sent. The report calls it a bottleneck above 85% of its threads, 5 ms at p99, or 16,000 unanswered posts, each of which holds a connection over HTTP. Further ones wait in the generator, which counts as latency; beyond 200,000 they are misses and are never sent. |

After loading, a cluster that the benchmark started gets up to two minutes to end its compactions.

A miss may have taken effect, so it is repeated under its key until its fate is known: after a 503 or a broken
connection at once, on other nodes; after a 429 once the measured time is over. A run thus outlives the failure of
nodes, and `--timeline` shows what that cost.

### The check

Every handler adds its payload, what it read and its source's own constant to a digest, and returns it. After
the run, a model replays each space from the seqs in the answers and requires:

- the same result for every event, with a program's events in acceptance order;
- that each handler saw the last direct write before its commit;
- each effect handled once; in `tidewell`, also in the order in which its space committed it;
- every document and derived value as the model has it, no other document, and no listed failure.

In `projects` it also requires each reply once, a trigger for each commit of a followed document, in order, and the right rows in the indexes.
An issue's last timer must fire once. One that was moved or cancelled must fire once if it had been due for over a second by then, never if it had a second
or more to go, and at most once in between.

## Faults and bad neighbours

`--fault` applies to the last `--rate` of any workload but `cold`. The report prints each figure beside its target,
and the check still has to pass, which shows that nothing was lost or doubled.

```sh
tidewell-lab bench tidewell --fault machine --stores 4 --executors 3
tidewell-lab bench tidewell --fault silent --stores 4 --executors 0 --watchers 3000 --duration 90s
tidewell-lab bench tidewell --fault zone --stores 9 --executors 0 --watchers 3000 --duration 90s
tidewell-lab bench tidewell --fault pause
tidewell-lab bench hot --fault overload --rate 10000      # the highest rate that it sustains
tidewell-lab bench tidewell --fault surge --rate 6000     # three quarters of that
tidewell-lab bench tidewell --fault timers --rate 6000 --duration 60s
tidewell-lab bench tidewell --fault loads
tidewell-lab bench counter --rate 1000 --fault hosts
tidewell-lab bench counter --rate 5000 --runaways loop,memory,fan-out
```

| `--fault` | What happens | Targets |
|---|---|---|
| `machine` | A third of the way through, or after 15 s if that is sooner, `kill -9` of the store that leads the first space and the executor that holds it. Their ports then refuse connections, which the others notice about a second sooner than silence. | Commits again in 3 s, p99 normal in 10 s |
| `silent` | At the same moment, those two get SIGSTOP for the rest of the run, so they neither answer nor close a connection. The generator and its watchers [notice that as the npm package does](../docs/sdk.md#a-typed-client), each by themselves. | Longest wait 1.5 s, slowest update 5 s, no 429, and within the limits from 5 s on |
| `zone` | The nodes are dealt out to three zones, and all in that of the first space's leader fall silent likewise. The repair of three or more machines begins only after five minutes. | The same |
| `pause` | The first space's executor is stopped for 2 s. | The lease moves, longest wait 3 s |
| `neighbours` | Each node gets an equal share of `--server-cores` to itself. From a third of the way through, six endless loops run on each core of the first space's leader. | From 3 s on, a p99 of 50 ms and no 429 |
| `throttle` | Likewise, but that node is stopped for 80 ms in every 100, as by a container's CPU limit. | The same |
| `rolling` | With cores divided likewise, the nodes are [restarted in turn](../docs/operations.md#restarting), with no pause between them. The run lasts until the cluster has settled. | Longest wait 250 ms, and nothing refused or cut off |
| `move` | A store joins, on a share of its own, so that shards split and move, and then another is removed. | The same |
| `none` | Nothing. It gives the figures of `machine`, to show what the workload's own tail is. | |
| `overload` | The rate is followed by twice the rate. | 90% of the first throughput, no miss but 429s, and a p99 of 250 ms for the rest |
| `surge` | After the warm-up, as many other spaces as `tidewell` has at this scale add four times the rate, with its mix. The rate is taken for three quarters of the peak. What they are refused within 700 ms is not repeated, and the check requires that it has had no effect. | 90% of the peak, no miss but their 429s, a p99 of 250 ms for all that is accepted from the first moment on, and of 50 ms in the 5 s after |
| `timers` | A thousand other spaces have a thousand timers each, which fall due within `--duration`. Under 5,000 events a second there are fewer spaces, in proportion. Each timer must be handled once, and none early. | The workload's p99 at most doubled, no 429, and all handled within 180 s |
| `timers-at-once` | The same, all due in one millisecond. | The same |
| `loads` | In a further space, 8,000 events of 4,000 programs wait through an outage of their loads, on connections of their own. After 3 s the documents become unreadable. | Every waiting client has `load_failed` in 2 s |
| `backlog` | In a further space, one program keeps 200,000 events pending, while eight others get 200 posts a second. Each answer, and the order of the backlog's events, is checked. | None of those is refused or has to be repeated, and their p99 is 100 ms |
| `loops` | The same beside a program that gets ten posts a second, in five stages: its handler spins, its derived value spins, its trigger fires itself, its timer sets itself, its sends multiply. | The same |
| `hosts` | 400 further spaces each make 64 HTTP requests to one of eight hosts that never answer. They, and 400 others, then call a host that does. | A p99 of 100 ms from a post until its request arrives there |

| Figure | How it is taken |
|---|---|
| Commits again in | From the fault until the last space has committed an event that was due after it. Spaces count if they have one due within 250 ms. |
| p99 before | Of the measured events that were answered before the fault. Over 50 ms, the rate was beyond the peak, and the next two figures say little. |
| Normal up to | 50 ms, or twice the p99 before if that is more. |
| p99 normal in | Events are grouped by the second after the fault in which they were due. This is the end of the last second whose p99 is above normal, however many normal ones came before it, and "never" if that second is the run's last. A refusal is an endless wait. |
| Worst p99 after 10 s | The slowest of those seconds, from the eleventh on. |
| Late p99, of events, effects and updates | The p99 of all that was due from 5 s after the fault until the end, so it includes the repair. "Its worst second" is that of events. |
| Slowest update | From when an event was due until the last of its watchers saw it. |
| Three copies again in | Until the cluster reports the store as down and no group as short of copies. If it is "never", the run was too short to judge the p99: the repair starts after 12 s. |
| Longest wait | From when an event was due until its result, repeats after a 503 or a broken connection included. |
| Memory growth | The nodes' resident memory together, comparing the medians of the first and last third of the time. Caches that are still filling count too. |

`--runaways` runs the workload alone, and then beside each kind of program given: `loop`, `memory`, `recursion`,
`derived`, `output`, `trigger`, `timer`, `fan-out`. Each runs in 16 further spaces of 4 programs, and every program
is posted up to ten events a second.

## A large tenant

`tidewell-lab bench tenant [PHASE…]` runs an issue tracker in one space, beside 100 small spaces that get ten events a second each.
It prints each figure beside its target. The targets are for three nodes of 8 cores.

```sh
tidewell-lab bench tenant --executors 0 --server-cores 0-23 --client shared
tidewell-lab bench tenant load reconnect --scale 0.05 --duration 10s      # a quick look
```

The space has a million issues, a fifth of them open, with indexes by owner, reviewer and project. Each of 10,000 users has a token, a WebSocket and three watches:

| Watch | Nine users in ten | The tenth |
|---|---|---|
| A query | The five latest open issues that `ctx.user` owns, and the five to review | The five latest of one project, the same for all |
| An id | An issue of their own | A pinned issue, which is edited about once a second |
| A prefix | Ten issues | Ten issues |

32 programs get 2,000 events a second, and each event edits one issue. 70% make an open issue the latest, 10% also give it another owner, and 20%
edit a closed one, which concerns nobody. `--scale` multiplies the issues, users, small spaces and rate, and `--rate` sets the large space's rate alone.
`--costly-steps N` adds a loop of N steps to the query of one user in a hundred.
Each run loads new spaces, and leaves them: about 2 GB on each store. With `--url`, give the cluster's `--secret-file` too, and name phases other than `failover`.

| Phase | Figure | Target |
|---|---|---|
| `index`, which always runs | From a deploy's answer until a query has counted every issue: with one new index, with two more, and after a change that keeps their `version`. | 10 s for the first; 100 ms for the last |
| `unconcerned` | The runs that 20 edits of closed issues take, one at a time, beyond those with no watches. It is divided by the number of queries, and rounded to hundredths. Runs are read from `tidewell_executor_recomputes_total`. | 0 |
| `load` | The p99 to commit and to update, as in [the method](#method), and the small spaces' p99 divided by theirs alone. | 50 ms, 100 ms, 2 |
| `reconnect` | Under that load, all users close their connections and connect again. The time until all watches are current. | 5 s |
| `purge` | The median time of a prefix's first 20 documents after 200,000 before them are deleted, divided by that before. | 5 |
| `failover` | As `reconnect`, after `kill -9` of the space's leader. | 5 s |

- All are **current** from the last moment at which any watch had yet to begin, or lacked an event that was due over a second before. It is "never" unless that is within `--duration`.
- A watch that gets 429 or 503 begins again after about 100 ms, doubling up to 1.6 s. A user whose connection breaks goes to another node.
- An event that misses is repeated under its key. While five seconds' events are unanswered, further ones are misses and are never sent. A p99 that falls on a miss is "never".
- A wait for watches or events ends after `--patience 60s`, and one for an index after ten times that. Updates that are still lacking are misses. If events are, the users leave so that those can end. An event that is refused for two minutes fails the run, since the check needs its outcome.

A model replays the events by their `commitSeq`, and requires each to be handled once. After every update, the watcher must have exactly what the model
has for that user at the update's `seq`. That seq must not be lower than an earlier update's, on any connection, or than a commit that was acknowledged
before the watch began. A running watch that lacks the last state also fails the run, if no watch has had an update for two thirds of the patience.

## Single parts

| Command | Measures |
|---|---|
| `TIDEWELL_BINARY=target/release/tidewell npx tsx sdk/test/bench.ts` | Calls a second from one Node process through the SDK, and its CPU time for each. It keeps `--at-once 2000` under way in `--spaces 4` for `--seconds 10`, and checks every result. `--http` uses no WebSocket. |
| `cargo run --release --example post_cost -- shared` | The gateway's CPU time for a post, with no cluster behind it. Also `http`. |

## Flags

| Flag | Meaning |
|---|---|
| `--rate 0,5,10000,20000` | Events a second, run in turn on the same data. `0` measures the idle cluster's CPU, and a few a second its latency. |
| `--client shared` | Many requests on few connections, as an application's servers would send them. The default is `http`. Loading and checking always use HTTP. |
| `--duration 30s`, `--warm-up 10s` | The measured and unmeasured time at each rate. |
| `--scale 0.01` | Multiplies spaces, sources and the default rate; in `hot` and the cold space, the programs. |
| `--doc-scale 0.05` | Multiplies only the documents in each `tidewell` space. |
| `--watchers 60000`, `--watch-connections 3000` | In `tidewell`, watchers spread evenly over the spaces and over that many WebSockets. Each has a selection of its own: an approval, an inbox and a counter, their two derived values, and one directly written document. Every update is checked. |
| `--idle-spaces 1000000` | First makes that many further spaces, which stay idle. Each has a program and a document, a tenth a timer in 30 days, and a tenth a trigger. At the end, the programs of 1,000 are run and checked. With `--dir` they are made only once. |
| `--seed N` | Repeats a run's operations. By default it is new, and printed. The loaded data does not depend on it. |
| `--dir DIR` | Keeps the cluster's data. A later run of the same shape only resets what runs change. An interrupted load goes on. |
| `--server-cores 0-11`, `--generator-cores 12-19` | Pinning. By default the generator takes the cores that the servers leave. |
| `--stores`, `--executors`, `--memory`, `--code-memory`, `--binary` | The cluster to start. |
| `--url URL,…`, `--token TOKEN` | A running cluster and its admin token (or `TIDEWELL_TOKEN`). The spaces stay in it, and a later run of the same shape only resets what runs change. |
| `--share N`, `--partners 20`, `--space-rate R` | For several generators on one cluster: each share has spaces of its own; a space sends effects to only that many others, and gets at most R events a second. |
| `--timeline` | Adds each second's throughput, latency and backlog. |
| `--json` | One object. Each histogram has `misses` and `micros`, a list of `[wait, count]`, so those of several runs can be added. |

To drive a workload from Rust, see `tidewell_lab::bench::Run`.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Benchmarks**

`tidewell-lab bench` loads a workload into a cluster, offers it events at a fixed rate, checks every answer, and reports the speed. A run that fails or has a wrong answer exits with 1, and prints the stages that it had finished, marked as unchecked. [Performance](../docs/performance.md) has the results.

It starts three stores and two executors with default settings, or with `--executors 0` three nodes of both roles. `--own-cores` gives each node an equal share of `--server-cores` for itself, as on separate machines. With `--url` it uses a running cluster, and leaves its spaces there.

**Benchmarks: workloads**

| Command | Size | Default rate |
|---|---|---|
| `tidewell` | 9,000 spaces, 300,000 programs from 5,000 sources, 40 million documents (35 GB) | 25,000/s |
| `counter` | 9,000 spaces of 32 counters and an inbox, each with a 500 B document | 35,000/s |
| `hot` | 100 programs and one document, of 500 B or `--doc-bytes` | 10,000/s, or less for a large one |
| `projects` | 2,000 spaces of 3 programs, 6 boards of 1 to 200 KB and 16 issues of 1 KB | 3,000/s |
| `packages` | 200 spaces of one program, bundled with five packages | 3,000/s |
| `edits` | 200 such spaces, with boards of 50 KB | 1,000/s |
| `cold` | 4,000 programs that reach 150,000 documents, beside `tidewell` | 5,000/s beside it |
| `tenant` | One space with a million issues, three indexes and 10,000 users, beside 100 small spaces | 2,000/s |

| Share | Program | Reads | Writes | Also |
|---|---|---|---|---|
| 20% | approval | 5, two of them named by earlier ones | 2 | Two effects, to inboxes in other spaces |

Documents are log-normal in size, with a median of 350 B and a p99 of 8 KB, and compress by 3:1 at most. One event in ten names a document that no earlier event has. For every ten events, a client overwrites one of the 16 documents that a space's inboxes and approvals read.

**`counter`** posts 100 B under an idempotency key, to programs drawn uniformly or with `--zipf`. The handler rewrites its document, and 30% send an effect to another space.

**`hot`** folds each event into its document, in a way that depends on their order, while a client replaces that document 100 times a second. Handlers touch two fields, or all with `--read-all`.

**`projects`** is an application that uses most features, in spaces drawn by Zipf 0.9. Half of its events edit a card in a board, which is one document. The others change an issue, with its indexes and timer. 45% send an effect to another space.

**`packages`** is closer to what users write. Its handler validates an order with zod, sums it with decimal.js, sorts it with lodash, dates it with date-fns and renders it with marked. One order in ten is invalid. Run it in the repository after `npm ci`, with a warm-up of 20 s, in which the nodes compile the hot functions.

**`edits`** has only the edits of cards, so it shows what a small edit of a large document costs.

**`cold`** drops one space's cache, and posts 8,000 events to it within a second. Each reads a tree of documents four levels deep. It reports when all are answered, and what that costs the other spaces. The stores' caches stay warm.

**`tenant`** is an issue tracker in which each event edits one issue. Each user has a WebSocket, and watches a query, an issue and a prefix. Its phases time the building of indexes, commits and updates under load, the reconnection of all users, reads after a mass deletion, and a failover.

**`shapes`** times single operations that are large in one way, such as a chain of 1,000 derived values or 200 effects from one run, on an idle cluster. Each runs at a usual size and at ten times that, and "growth" is the ratio of the two medians.

**Benchmarks: an old cluster**

`--aged 100000000` first gives a new cluster the keys and outcomes of that many events, spread over the day for which they are kept, and has every pair of spaces meet. The oldest keys then expire during the first rate. It changes the cluster for good, and with `--url` the nodes need `--allow-faults`.

**Benchmarks: method**

Events fall due in a Poisson process that waits for no answer. Each rate is measured for `--duration`, after `--warm-up`. After loading, a cluster that the benchmark started gets up to two minutes to end its compactions. `--client http` sends one request at a time on each connection, and `--client shared` sends many on one WebSocket for each node. Both send to a space's leader once they know it.

| Figure | How it is taken |
|---|---|
| Completed | Clients' events that were answered in the measured time. Effects and direct writes do not count. |
| Post to effect | For up to 100 events a second, the generator polls a document that the effect's handler writes. That overstates the wait by up to a tenth, a millisecond and one read. |
| Miss | A 429, a 503 or a broken connection. It ranks as slower than every answer, so 1% of misses make the p99 "missed". |
| Backlog | Events that are due but unanswered, or whose effects wait. Its growth compares the medians of the run's first and last third. |
| Per pinned core, per used core | Completed, divided by the number of `--server-cores`, or by all nodes' CPU time. |
| An event's CPU and bytes | All nodes' CPU time, waits for a core, context switches, traffic and writes to disk, divided by Completed. So they include effects and idle work. With `--url` they come from `/metrics`, so name every node, and are divided by the events of all generators. |
| Moves | The entries of [the cluster's history](../docs/placement.md) during a stage, by kind and reason. "Moves before" covers the loading and the first warm-up. |

**Benchmarks: the check**

Every handler returns a digest of its payload, what it read and a constant in its source. A miss is repeated under its key until its fate is known. A 429 is repeated after its stage, unless it came so late that the event may have run: those are repeated every 10 s, before their keys can expire. After the run, a model replays each space in the order of the answers' seqs. Every result, document, derived value and update must agree with it, and each effect, reply, trigger and timer must have been handled once.

**Benchmarks: faults and bad neighbours**

`--fault` measures what a lost or starved machine, restarts, an overload or another tenant costs, at the last `--rate` of any workload but `cold`. The check must still pass, and the report prints each figure beside its target. `--help` describes each fault, and `upgrade` needs `cargo build --release --workspace`.

"Longest wait" includes repeats. [The journal](benchmark-rules.md) defines each workload, fault and figure in full.

**Benchmarks: a release**

`--fault release` [releases](../docs/releases.md) ten programs to all spaces after a third of the duration, and rolls that back after two thirds. Each may take a third, so give it `--duration 45s`. It is timed from the request until every space is counted with the release. [The journal](releases.md) has figures.
