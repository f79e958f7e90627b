# Rounds by the tick, and the line of spaces

## The problem

At 77% of the CPU, 160 ms of a p99 of 224 lay between an event's acceptance and its wave. The rota had four classes, and put a
busy space behind all newcomers, so the hottest space bore its whole lane's delay. A lane also woke for nearly every input, though
what it wrote then waited for [the tick](tick.md).

## Method

Two builds ran at the same time, each on four cores of a virtual machine whose other cores were overloaded. Each pair is **one run** of
8 to 12 s of `tidewell`, with a tenth or a third of its spaces. The same work cost up to 7% more on one side than on the other, and the p99
followed the host more than the build. So the figures for CPU are rough, and those for the tail prove nothing.

Three nodes on four cores have twelve lanes, each with a tenth of the events that it has at the peak. So what depends on a lane's load was measured with one node.

## Each change by itself

Cells are without the change, and then with it.

| Change | Nodes, events/s | µs for an event | p50, ms | p99, ms |
|---|---|---|---|---|
| Lanes rest until just before the tick | 1, 9,000 | 244 → 223; lanes 178 → 157 | 7.6 → 8.1 | 47 → 66 |
| | 3, 6,000 | 473 → 463 | 25 → 29 | 356 → 519 |
| | 3, 4,000 | 580 → **620** | 16 → 14 | 85 → 124 |
| A period of 3 ms for each busy core | 3, 6,000 | 455 → **486**, in all threads alike; socket writes 0.66 → 0.49 | 21 → 20 | 139 → 101 |
| Replies in one task, with one thread for sockets | 1, 10,000 | Raft 16 → 13; sockets 24 → 21 | 9.4 → 8.8 | 24 → 24 |
| One thread for sockets, not two (dropped); HTTP | 1, 9,000 | sockets 69 → 53 | 13 → 13 | 82 → 101 |

**Rests.** The first form rested after every tick, and ended each stretch of work with an empty round. A lane with an event now and then
woke three times for it, which may explain the third row. Now a lane rests only if it has something
to hand in, or its last rest gathered something. The rows are of the first form. The price is that what arrives after a lane has handed
in misses that tick.

**The period.** It stays for its packets, which cost far more between machines. It also holds where several nodes share a machine, and each takes all cores for spare.
At 500 events a second the p50 rose from 3.3 to 3.9 ms. So the floor now begins at half a core, and reaches the same 4.5 ms at one and a half. No figure here is of that form.

**One thread for sockets.** A thread of tokio that finds work wakes another to look for more, and memory is freed on the wrong one. But one thread
would cap a node of four cores near 20,000 posts a second over HTTP, and watchers would hold up its links.

**Two ways in which overload fed itself.** After 500 ms a client's wait is renewed, and that scanned the engine for the space's periods. The
leader's cached list now serves. And the gateway looked at every call twenty times a second, which took about an eighth of the sockets' threads
once calls were late. It now looks less often the more there are. Neither was timed alone, nor were the clock reads that a call no longer makes.

## The rota

| Rule | Outcome |
|---|---|
| Fair queueing by start or finish tags | Not built. By start tags a backlog still goes after every newcomer. By finish tags a hundred endless loops get equal tags, and an event that comes just after those waits for a hundred slices. |
| Deadlines, with a share for each waiting event and three quarters of the thread as slack (`c60d8e82`) | A p99 of 69 ms against 81 at the same CPU, but wrong. The slack goes to whoever is due first, which a flood always is. With neighbours at half of the thread, a test had them wait 4.2 s. We had reckoned 3 ms. |
| First come, first served, set back by a stint's length; backlogs share 3 ms in each pass | Kept. In the same test neighbours wait under 10 ms beside 20 floods, and under two slices beside 100 endless loops. |

A backlog that a space made for itself used to get one stint in five while others waited. It now gets about one in each pass.

## All of it together

One node at 3,000 events a second took 257 µs for an event against 340, with a p50 of 4.0 ms against 2.8. The newer build also answers a miss within its run.
The others' p99 in ms, beside 16 runaway spaces:

| | Alone | `loop` | `derived` | `trigger` | `timer` | `fan-out` | `output` |
|---|---|---|---|---|---|---|---|
| Before | 9.5 | 51 | 54 | 29 | 48 | 203 | 63 |
| After | 9.0 | 33 | 51 | 21 | 49 | 83 | 38 |

During the burst of `cold` at a tenth of its size, the others had a p99 of 16 ms against 32, but a p50 of 6.4 against 3.1.
`counter` with two separate executors, at 6,000 a second, took 350 µs against 373, with a p50 of 47 ms against 41 and a p99 of 256 against 445.
With 50 ms between machines a read took 58 ms, a post 61, and one among eight clients 67.

| Planted fault | Outcome |
|---|---|
| A renewed wait or a repeated post misses the newest period | Each of 12 seeds fails. |
| A rest has no end | 12 seeds passed, since rests are rare there and any urgent input ends one. The simulator now bounds a rest, and all 12 fail. |

## What is left in the sockets' threads

The aims were 15 µs with shared connections and 35 over HTTP. **Both were missed:** one node takes about 24 and 69. Of 2,036 samples at 25 µs:

| Term | Share |
|---|---|
| The kernel, nearly half of it waking and switching | 26% |
| The allocator, half of it collecting what other threads freed | about 10% |
| Moving and first touching a request's future, of 1,640 bytes | about 10% |
| JSON, which is passed twice: in the message, and as the payload | about 9% |
| Clocks | 3% |
| The rest, none of it above 2% | about 42% |

Between nodes, a tick makes an append, an echo and an acknowledgement, and one more write to each peer for what its commit releases. The leader stores
its entry on the echo, so an echo that rode on the acknowledgement would put two syncs in a row. Spare followers' appends and the news of a commit already ride on other traffic.

Not built: a runtime for each thread of sockets, which would save what one thread does without its cap; a Raft thread that sleeps through early proposals;
and nodes that tick in step, so that a follower's sync is its own tick's.
