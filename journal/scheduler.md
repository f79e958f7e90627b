# The scheduler

A space's executor must run each handler against loaded data, keep derived values current, and commit
both in waves that clients' direct writes may refuse. This records how `crates/executor` does that, and
what else was considered. Options marked *reasoned* were not built.

## One view, and one way to change it

Runs pause for loads while other runs finish, clients write, and finished runs are withdrawn. Each of
those can make a paused run's reads untrue.

| Option | Verdict |
|---|---|
| Check a run's reads when it resumes (*reasoned*) | A loop over n cold documents checks n²/2 reads. |
| Give each run a snapshot and validate at its end (*reasoned*) | Needs several versions of each document and of the graph. |
| Register each read, and tell the reader when it changes | Chosen. One set insertion a read. Runs and derived values are the same kind of reader, so one function serves every cause. |

A spoiled run starts again only when the load that it waited for settles. Restarting at once would cost a
parked run one rerun for each write to a busy document.

Room for paused runs is bounded, and the run that has read least is dropped first. With room for 1,000,
8,000 events of 4,000 cold programs, each four levels deep, took 11,000 starts and 160,009 loads for
160,000 ids. Short runs have since come to be restarted sooner: see [a miss in mid-run](miss-in-mid-run.md).

## Derived values

The colouring is the usual push-pull kind. Three things were particular to this system.

**A handler reads derived values over its own writes.** Applying those writes to the shared view for the
time being (*reasoned*) would reuse the graph, but they must be taken back at every load, which spoils the
very evaluation that waits: a derived value over 1,000 cold documents would run 1,000 times. So such a value
is evaluated privately, and once more for everyone before the wave. Values that the writes cannot reach are
shared. A stale one is evaluated privately too, but if that ends at a limit, the handler starts again and waits for it.

**Cycles must not depend on where evaluation began.** If a member could catch the error, the first to be
evaluated would differ from the rest. So every job waits for at most one other, a ring of waits is a cycle,
and all its members get the error without seeing it. A listing of derived values is recorded as "which
exist" plus one edge for each value; as a single range edge (*reasoned*) it would let a cycle dirty itself
for ever.

The first version got the meeting of these two wrong. A private evaluation could start, the shared one
finish meanwhile with the cycle's error, and the private one then catch that error as an outsider. None of
the 34 tests of particular cases saw it; about one random seed in a hundred did. A private evaluation now
ends as soon as the shared value is good for it.

**A wave must stay small.** Only directly dirty values are marked stale, with a message that leaves out their
edges. Values beyond 4 MiB are marked too, and follow. Their readers may already have seen them, so a new
holder does not compare with a stale value's stored one.

A wave's read set must include what its runs read through derived values. That walk stops at 1,024 edges,
and the run then conflicts with every direct write. This trades reruns, which the turn bounds, for a cost
that would otherwise grow with the graph on every event.

## Conflicts

Withdrawal is selective, and after three losses a run gets a shield and the space takes its turn. That ends
starvation, but the guess that it was also enough for throughput was wrong. Simulated, with 2,000 queued
events of 100 programs on one document, 1 ms a run and 1 ms each way:

| Policy | Runs, direct write every 10 ms | Runs, every 1 ms | Longest direct write |
|---|---|---|---|
| Turn after three losses | 3,338 | 9,851 | 0 ms; 40 ms |
| With a backlog, also after two withdrawals within 100 ms, and fill the wave for 25 ms | 2,185 | 2,181 | 24 ms; 40 ms |

The second is kept. Without a backlog reruns are cheap, and direct writes are not held.
The test is `a_space_with_a_backlog_loses_few_runs_to_a_direct_writer`. [A hot document](hot-document.md) compares turns
with their rivals on a real cluster.

## Gaps in the feed

The plan was to drop the cache on a gap. That proved needless: only the holder's own waves consume change
rows, so everything that it missed is still stored, and a load reply tells the fate of its one wave in
flight. A repair is a feed made from those. Only a change row that no copy can read empties the cache.

## Records that no copy can read

A page of programs, edges or queued events that failed on the last copy used to be asked for again for ever, in silence.

| Option | Verdict |
|---|---|
| Fail the space's events (*reasoned*) | Turns damage that a returning store may mend into lost work. |
| Rebuild the edges by recomputing everything (*reasoned*) | The stored values of removed programs are found only through those edges, and would stay readable. |
| Keep trying, and report each failed try to the leader | Chosen. The report names the events that are held up, so only their waiters are turned away. It lapses by itself, so a new leader or a mended disk needs no message. |

Those waiters get `unavailable`, since `load_failed` on a post means that it was not accepted. Reading this code also showed
that a space whose change rows failed at every look would reopen without end. A look after the snapshot's own seq now counts as empty.

## Backlog

Loading a window of the space's queue (*reasoned*) lets one parked program fill the window. A queue for each
program in the store (*reasoned*) costs an index row for every event. The executor keeps 24 bytes for each
pending event, and the events themselves up to 1 MiB a program. A test parks 30,000 in under 3 MiB.
Only a line's first events are kept. At first new arrivals took that room, and each fetched page then gave one event.

## Cost

Wall time inside the executor's calls, scripted runner included, in a release build with mimalloc. The range
is over three runs on a shared 32-core EPYC VM at a load average near 100, so these are upper bounds. They
came from a throw-away timer in the test harness.

| Work | Each |
|---|---|
| Event, one space, 50 to a wave | 1.6 µs |
| Event, 1,000 spaces, one to a wave | 7.6–11 µs |
| The same with a derived value | 11–15 µs |
| Value in a chain of 1,000; of 10,000 | 1.4–1.7 µs; 2.2–2.5 µs |
| Value among 1,000; 10,000 that one write dirties | 1.2–1.4 µs; 1.9–2.2 µs |
| Cold document among 16,000; 160,000 | 1.9–2.4 µs; 2.5–3.6 µs |
| Opening a space with 15,200; 152,000 edges, in all | 2.5–3.0 ms; 33–37 ms |

The case of one event to a wave has not been profiled.

## How it is checked

`crates/lab/tests/scheduler` runs two executors against the real store core on a seeded wire. After every
test, all commits are replayed one run at a time with derived values evaluated from scratch, and every
result, write, stored value, read and effect must match.

Six bugs were put in on purpose, to see whether the tests notice. The random test caught a placeholder on a
miss, a load reply applied ahead of the feed, a read set without the inputs of derived values, dependants
left unwithdrawn, and eviction during a range's load, each within 32 seeds. Stopping at an equal cycle error
survived its 400 seeds, and now has a test of its own.
