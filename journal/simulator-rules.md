# What the simulator plays and demands, in 0.4.0

[The manual](../docs/simulator.md) says how to run it, and [another entry](simulator.md) why it has these rules.
In a release build on an AMD EPYC VM, a seed takes about 0.5 s of one vCPU, or 0.7 s when all are busy, and a strained seed about six times as long.

## What is checked

A run founds a cluster as an operator does, starts the clients and plays faults. Then it heals everything. `cluster recover`
breaks the promises, so it has seeded runs of its own among the tests, in `sim/lost_majority.rs`, `sim/troubled_recovery.rs` and `sim/missed_splits.rs`. So have restarts beside a
store that never returns, in `sim/stays_away.rs`, and a program whose rights keep changing, in `sim/confined.rs`.
`--usage` gives each of many programs one event under the same faults, and demands that none is [counted](../docs/usage.md#usage) twice.
`--schedules` redeploys and pauses programs that [tick](../docs/schedules.md) each second, and demands that no tick is doubled or lost.
`--hooks` delivers each [webhook](../docs/webhooks.md) several times, among forged ones, and demands that just the accepted ones ran, once each.
`--surge` floods the lanes until they refuse, and demands that each post counts once when it is repeated, and that refusals end.
`--crowded` runs `sim/crowded.rs`, where one space has a program that multiplies its events, long runs, and more triggers than fit a commit.

| When | What must hold |
|---|---|
| Always | No task panics, and the cores pass their `check_invariants`. |
| As each message is sent | No two messages disagree on an epoch's holder, on what took a seq, or on an effect's contents. No wave is judged that its epoch's holder did not send. No secret is readable in any message but the one that sets it. |
| Between faults | Copies that have applied the same entries hold the same bytes. |
| Within two minutes of healing | Every group has three caught-up copies, and all queues drain, unless the backlog is too large ([below](#backlogs)). |
| At the end | The clients' record keeps [every promise](../docs/guarantees.md). All copies are equal, and no store has a row outside them. Just before the retention has passed, every key and outcome is there, and afterwards none. |

### Queries

Three users call and watch a query whose arguments say what it reads: documents, absent ids, listings, empty ranges, derived values,
and an index's entries, counts and sums. It also reports its code and config. What it has read decides whether it reads `ctx.user`,
and whether it returns early, rejects or throws. Many calls and watches differ only in their user.

| What must hold | Otherwise |
|---|---|
| Each result or error is the query's on the committed state at its seq, with the code and config of that seq. So is a result that `reach` says is unchanged. | `WrongQueryAnswer` |
| That state is no older than the call, or the start of the watch. | `RealTimeOrder` |
| It was not worked out for another user. | `OtherUsersAnswer` |
| A watch's seqs only rise. | `WatchWentBack` |
| Once all has drained, each watch has the last result within two minutes. | `WatchLeftBehind` |

A watch that outlives a restore is judged only by its last result. `chaos --url` cannot sign tokens, so there only the admin asks.

### Backlogs

A seed that offers one space 20 requests a second or more, and has waves of 4 KiB or an executor's cache of 16 KiB, needs a
round trip for every run or two. On slow links and disks, the space can then be left with more runs than fit into two minutes.
Only there may a drain, or the wait for an accepted event during an outage, take longer. The summary names each seed in which
one did. It may take up to five minutes, and only while all of this holds:

| Of | What must hold |
|---|---|
| Each program's events, and each target's outbox | It has not stood still for 10 s at any time in the wait. |
| Some space | It still has work, and its largest backlog of the first two minutes needs this long at 4 events or effects a second. So a backlog of up to 480 gets no more time. |
| That space | It has committed a run for each round trip's time: 1.5 times the seed's longest link delay, plus 0.4 times its longest read or sync. That is 1,200 runs in two minutes for the slowest seeds, and more than any seed offers for the fast ones. |
| Every other space | It has no event that has waited for 10 s. |

## Faults

Faults overlap, and half of them aim at the leader or the lease holder of a space that is in use. A quarter
of the runs have faults while the cluster is founded. Each run leaves some kinds out, because one kind can
hide what another would expose.

| Fault | What happens |
|---|---|
| Crash | One node or all, half of the time with the power, which erases the marker. Any tail of the unsynced log is lost, and what the engine had not flushed. |
| Stop | A node hands its work over and exits. |
| Pause, stall | A process stands still, or one lane while the rest goes on. |
| Outage | One node stays dead, paused, deaf, mute, or stuck on its disk or a thread, until every space has handled an event without it. Its client is slow, since it tries that node too, and even an overloaded space must accept its post within two minutes. |
| Trap | A node is crashed, paused or cut off just as it has sent a wave, effects, a verdict, an event, an acknowledgement or a message to one copy, or has passed a [mark](#marks). |
| Cut | A node or single links, both ways or one way. |
| Weather | Up to a fifth of the messages are lost, doubled, or held back while others pass. In a third of such spells, every repeatable call also comes again later. |
| Clocks | Timeouts run up to 30% fast or slow. Wall clocks jump by seconds or by twice the retention, and machines are suspended, which their wall clocks may miss. Nodes compare their clocks as in production. The checker is told, and lets a delayed send fall due early only where a clock can have shown its time. `--wrong-clocks` does this in every seed. In seeds without it, two keys in three are UUIDv7s, from clients' clocks up to 75 s off. |
| Age | The clocks that all stores' timeouts go by skip hours, up to three quarters of the retention in all, so that keys and outcomes lie in several periods. |
| Slow disk, full disk | Reads and syncs take up to 2 s longer, and half of the time the engine is full meanwhile. A write fails, and the store exits. |
| Size limit | The stores restart with limits of 4 KiB to 1 MiB on a space, and later without. A space may be full only meanwhile, what it refuses must not happen, and what it fails must run once when retried. The count itself is not checked. |
| Wipe, roll back | A store returns with an empty or earlier disk, log or engine. |
| Corrupt | Rows of one store cannot be read until they are replaced, or its log for a while. |
| Restore | All stores come back from snapshots taken up to a second apart, sometimes twice, while executors and clients go on. Answers from the first snapshot on count as never given, and effects and requests are judged only for later posts. If members change between the snapshots, the operator runs `cluster recover`. |
| Amnesia | One copy lags, a second loses its disk or returns to a machine that it had left, and the leader dies. |
| Join, retire | A store or executor joins, or is drained. Shards split and move in turn, in some runs from a few kilobytes or requests up. |
| Lost store | A store stays away until it has been replaced, and returns. |
| Reunion | Three former members of the control group meet, cut off from the rest: one that has been down since, one emptied, and one restored from a backup. They must revive no group. |
| Control group down | All its members but one crash. |
| Evict | A space's lease moves and its cache is dropped. |
| Disturbed loads | Loads are slow, fail for a while, or fail for good. |
| Burst | Up to 150 requests reach one space at once. |
| Outside server | In every run, the server that `ctx.request` calls takes up to 1.5 s, and first answers some calls with 408, 429 or 503, or hangs up. Half of the calls carry a secret, which clients keep replacing. The server's answer repeats those of all attempts. |

Only one store at a time has a wiped, earlier or corrupt disk, as the fault model says.
After a restore all disks are earlier ones. If a shard's only newest copy is then corrupt, the simulator mends that copy's rows after 15 s, and no others. If that copy has lost its state, it runs `cluster recover`.
If the simulator has replaced that copy's disk after others dropped their rows to fetch it, and the shard waits for that reason, it puts the disk back.

The programs have a trigger on a derived value, except in the seeds from 120 on that are multiples of 11. In the others from 120 on that leave 1 when divided by 12, a quarter of the direct writes skip triggers, and failed loads leave [gaps](../docs/programs.md#gaps).

The seed also draws the cluster's limits and its shape, with nodes of one role or of both. Caches, logs, pages, waves and idle times are often tiny,
so that eviction, snapshots, paging and the release of leases happen within seconds.

Threads, sockets, TLS, raft-engine and RocksDB are not simulated; `tidewell-lab chaos` covers them. The
workload has no removal of programs or secrets.

## A fleet

`tidewell-lab sim --machines 100` runs one seed with default settings. The fleet starts from three seeds. Under load it then
loses the controller's machine for good, half of all machines for 20 s, and the power of all. Each second the run prints the
status and how busy the machines are.

Here work takes time. A machine is one core, which pays for each packet, handshake and sync (`sim/world/hosts.rs`), and reports how busy it is.
A link that falls a second behind loses all messages until it has caught up, and breaks after ten more. Handlers and the planner cost nothing.

| Flag | Meaning |
|---|---|
| `--separate` | Two stores and two executors on each machine, in place of one node that is both. |
| `--start-over` | The time over which the machines start; 5 s by default. |
| `--full-load` | Offers 200 requests a second to 100 spaces. Otherwise a fleet of fewer than 100 machines gets its share of that. With `--machines 20 --separate --slowdown 4` that is all that they can do, and they then stay short of copies after a fault: a known issue. |
| `--only-copies` | After each fault, waits only until all copies are back. Otherwise all moves must end too, which in a busy fleet they may not while the load lasts. |
| `--slowdown` | Multiplies all costs, so that a smaller fleet shows a larger one's trouble. |

Every node holds the map, so memory grows with the square of the nodes. 1,000 nodes take about half an hour. 4,000 take
35 GB, and minutes for each simulated second while the shards spread.

## Marks

```rust
if wave.number <= last_number {
    mark!("a wave comes again after its verdict");
```

A mark names a rare branch. The summary lists the marks that no seed reached, and `--json` says how many
seeds reached each. Outside the simulator a mark costs one read of a thread-local.

## Fuzzing

Each target is a test that gets a second of random inputs in `cargo test`. With a nightly toolchain,
libFuzzer guides it by coverage, under AddressSanitizer:

```sh
cargo install cargo-bolero --locked --no-default-features --features libfuzzer
cargo bolero test --toolchain nightly -T 300s -p tidewell-model documents
cargo bolero test --toolchain nightly -T 300s -p tidewell-store fuzz::requests -E=-len_control=0 -l 400
```

| Package | Target | Input | Check, besides that nothing panics |
|---|---|---|---|
| `tidewell-model` | `documents`, `documents_from_pieces` | A user's JSON | serde_json gives the same verdict and value, and compacting twice changes nothing |
| `tidewell-model` | `messages` | A frame's contents | What decodes survives encoding and decoding again |
| `tidewell-net` | `frame::tests::fuzz_frames` | A connection's bytes | The frames read are exactly the start of the input |
| `tidewell-replica` | `fuzz::envelopes` | Changes to envelopes between three live copies, with writes, restarts and wipes | |
| `tidewell-store` | `fuzz::requests` | Encoded requests to a live shard | The feed has no gap, and a new leader can open the space |
| `tidewell-control` | `fuzz::control_messages` | Encoded messages to a member, a foreman and the controller | |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**The simulator**

A seed simulates about 30 s, in about half a second of one core. One process keeps about 22 cores busy. The exit status is 1 if any seed fails. `--help` lists further scenarios.

**The simulator: faults**

A run founds a cluster, starts clients, plays overlapping faults of [the fault model](../docs/guarantees.md#the-fault-model), restores from snapshots and bursts of work, and then heals everything. The seed also draws the cluster's shape and its limits, which are often tiny.

A lane stands still for 2 ms for each space that it opens, so takeovers take time. Threads, sockets, TLS and the storage engines are not simulated. [`tidewell-lab chaos`](../docs/checker.md) covers them, with the same clients and checker. No scenario removes a secret.

**The simulator: what is checked**

| When | What must hold |
|---|---|
| Always | A run is noted for [traces](../docs/traces.md) at most once, and only after its commit. |
| After a wave is refused for its size | The next is smaller, or its only run fails. |
| Within two minutes of healing | Every shard has three current copies, and all queues have drained. A large backlog under tiny limits gets five minutes, if it keeps moving. |
| At the end | All that clients sent and got keeps [every promise](../docs/guarantees.md). Handlers' times and cancels are judged by the true time. Keys and outcomes last for the retention, and then go. |

| Flag | What must hold |
|---|---|
| `--twins` | A program that is removed and deployed again answers as one under a fresh name does. A space that keeps losing its cache answers as a warm one does. Every way to read an index agrees with a listing. |
| `--late-lanes` | A thread that is always late still runs the events that it accepts, in the same round. |
| `--splitting` | The usual checks hold while busy shards split again and again, with a fault at each step. |
| `--feeds` | The usual checks hold with a [change feed](../docs/change-feeds.md), which skips, reorders and invents nothing, through splits and restores too. |
| `--tenants` | While a name passes from tenant to tenant, no write, token or change feed crosses from one to another. |
| `--cold` | The usual checks hold while bursts meet emptied caches, and handlers first run on other threads. |
| `--bulky` | Letters, replies and errors of up to 200 KB arrive once, and none is larger than its sender reckons. |
| `--accounts` | A slow and a failing confined program fill their [accounts](../docs/confinement.md#accounts). No send or reply is lost, and their owner and neighbours go on. |
| `--releases` | No run or query sees half a [release](../docs/releases.md), or one that was not in force. No space goes back unasked or loses its own config, and every rollout ends, through splits too. |
| `--requests` | No request gets more attempts than its `retry` allows, or passes its `limit`. Each gets one true reply, after its parts, which are in order and hide secrets. |
| `--confined` | A confined program reads and writes only what its rights allow, while those are widened and narrowed. |
| `--calm` | A fleet under load meets one disturbance, such as a loss, a join or a starved store. Each order has a [reason](../docs/placement.md) that the disturbance justifies, and a minute later nothing moves and no post waits over 250 ms. |
| `--full` | A full space's rows grow only by [its allowances](../docs/limits.md#disk), and it takes writes again once it is emptied. |
| `--ready` | From the moment that all stores are ready, the loss of any one stops no space. |
| `--timers` | Under one wrong clock, no timer comes over a second early by the true time, and no cancel or `Date.now()` is off by more. |

When a seed fails, fix the cause, give it a direct test, and add the seed to `crates/lab/tests/sim.rs`, which `cargo test` runs with seeds 0 to 119. The code names its rare branches with `mark!`, and the summary lists those that no seed reached.

**The simulator: a fleet**

`tidewell-lab sim --machines 100` simulates machines of one core, on which packets, handshakes and syncs take time. Under load, the fleet loses the control group's leader, then half of its machines for 20 s, and then all power. Memory grows with the square of the nodes, and 1,000 take about half an hour.

**The simulator: fuzzing**

Each fuzz target gets a second of random inputs in `cargo test`. For a longer run, guided by coverage:

[The journal](simulator-rules.md) lists every target, fault and check.
