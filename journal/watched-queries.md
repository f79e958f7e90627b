# Watched queries: a line of their own, and no run without a change

## The problem

Two scripts showed it on real processes. *Starve* posts 200 events a second, each with two loads and one write under an index,
beside 2,000 watched queries of other parts of that index. *Bystanders* makes 40 such edits in 8 s beside 500. Under 0.3.0 the
first took the p99 from 11 ms to 11 s, and the second cost 21,040 runs. There were three causes:

1. A rerun counted as a client's read, which a closing does not leave behind. So each wave waited for all of them.
2. Any write under an index's prefix, or to a derived value's inputs, threw away the result of every job that had read it.
3. A watch is a chain of calls of 3 s, and each began with a run.

## What each step gained

These are from a development build on eight cores of a crowded machine, where the p99 without watches was 12 to 88 ms. The counts
are reliable and the times are rough. Each row is one try, and the last is three. "Runs" leaves out handlers, and includes the index's own:
40 for bystanders and about 1,000 for starve. Without watches, bystanders used 0.04 to 0.06 cores.

| | Starve: p99 | Runs | Bystanders: runs | Cores |
|---|---|---|---|---|
| Before | 47,714 ms | 148,229 | 17,817 | 0.20 |
| A line of their own, with all idle time (dropped) | 5,167 ms | 38,613 | 21,040 | 0.23 |
| **Step 1:** that line, capped while writes are under way | 68 ms | 15,411 | 20,959 | 0.20 |
| Only changed rows and values spoil a result | not run | | 1,040 | 0.08 |
| **Step 2:** that, and results kept between calls | 30 to 141 ms | 1,048 to 1,329 | 40 | 0.07 to 0.08 |

Step 2 cannot help where all 2,000 read a counter that each event raises:

| Query | Events' p99, before and after | Median updates of a watch | Fewest |
|---|---|---|---|
| One read, for 5 s | 144 and 24 ms | 47 and 54 | 39 and 52 |
| With a loop of 10,000, for 12 s | 578 and 19 ms | 17 and 9 | 6 and 8 |

So the price is fewer updates where watches want more than their share.

## Step 1

**A wrong guess: idle time is free.** The first version let reruns fill the thread whenever no other job was ready. But a lane
works for up to 1 ms before it sends or receives, and a program's events wait for their loads one after another. Its queue still grew.
Now the quarter also holds by the clock while any handler has begun or awaits its commit.

**The share goes first to the end of a closing.** A result that is found earlier is spoiled by the next handler before it can ride
with a wave. A call keeps its place in line until it is answered, so those steps go round all watchers.

**"No writer gives way" has an exception.** A query that takes longer than the pause between two writes would never end. So one
overdue call at a time becomes an ordinary one, with shields and turns. Promoting all overdue ones was not tried: it would bring the
collapse back just when the line is long. In the scheduler's test with ten such watches, 121 of 600 direct writes were prompt when
all were ordinary calls. The test demands over 450, and updates for every watch.

## Step 2

A held result stops listening to an index's node, and hears only of its rows. Marking each watcher as in doubt, as is done for
derived values, would have cost 2,000 steps for each write. Values do need that, since a costly one rests unless a reader asks.
Before any answer, with news or without, all that the result read must be current.

The result outlives its call by 2 s, under the program, query, arguments and user. That needs no change of the wire, and a lost
result costs only a run. A call that is not held, as for `reach`, neither takes nor leaves one, and stands in the ordinary line as before.

## How it is checked

The scheduler's random test has 24 watchers among writes, deploys and faults, and its oracle judges every answer. It passed 1,700
seeds. It found one bug: a write that reached a kept result by two edges panicked. These were planted, and 100 seeds run:

| Planted | First seed that fails |
|---|---|
| An answer does not wait for its index | 5 |
| A kept result goes to another user | 7 |
| A deploy leaves kept results | 51 |
| A changed value spoils no watcher | 0 |
| A result that is taken over forgets its `startsWith` ranges | 0 |
| An outdated value does not wake its watcher | None, as that only delays. `a_costly_value_does_not_rest_while_a_watched_query_reads_it` was added for it. |

## Left

The calls have since given way to [subscriptions](subscriptions.md), which ended the first two.

- Each watch still makes a call every 3 s, through the store, and runs twice as it begins.
- A call that gets no answer in time is repeated by its gateway as an ordinary one, outside the cap. That takes a line of over 5 s.
- Writers still give way to a derived value or an index that a watcher waits for, as for any reader.
- While a handler waits long for a load, watches have only their share, though the thread is idle.
- The simulator and the history checker had no watched queries. They have [since got them](checker.md#queries-and-their-watches).
