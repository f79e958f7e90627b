# Imports and followed values: one barrier, and gaps

## The problem

A commit that skips triggers must not fire those of the derived values that it changes, and must hide no other write from them.
Values change in later waves, so a barrier lets them catch up between the two kinds. A value whose input no copy can read cannot
catch up, and must not hold up its space for good.

0.3.0 let the writes pass, and later tried to work out whether such a value should fire. It noted every write on disk, walked the
stored graph, and had full waves vouch for values through handovers. That took three families of rows, a dozen fields in
`Header` and `Wave`, and seven files. Four wrong answers were left. They had one cause: what a value *would have* read while it
could not be computed is not in any stored graph.

| Option | Verdict |
|---|---|
| Go on mending the walk | Each of the last fixes had added a case. |
| Hold writes until the value can be computed | Exact, but one lost document stops a space. Outages are still waited for so. |
| Save overwritten rows, and compute each boundary later on its past state | Not built. It is exact, but needs reads of past states throughout the executor, and its rows grow for as long as the input is unreadable. |
| **Say that it is unknown: list the change as a failure** | Built. |

## The model

`node journal/imports-model.mjs` draws 100,000 histories of 400 steps. They have nested values with changing reads, waves in flight,
full waves, withdrawn runs, lease moves, unreadable documents, deploys that change what is followed, and restores. It has no indexes,
and its handlers' writes are plain commits. The counts are of histories, each ended by its first wrong answer.

| Variant | An import is told | A write is not told | A needless failure |
|---|---|---|---|
| As built: 149,947 changes told, 291,728 silent, 28,240 listed | 0 | 0 | 0 |
| No gap | 6,613 | 1,142 | 0 |
| Only the innermost stuck value is marked | 1,210 | 198 | 0 |
| Any stale mark counts as stuck | 0 | 0 | 13,248 |
| A suspect value's mark is lifted | 898 | 89 | 0 |
| After a deploy that first follows a value, all values are silent | 0 | 9,556 | 0 |
| After such a deploy, none is | 36,521 | 0 | 0 |

## What was built

**The bit is a comparison.** The holder cannot set it, since it does not know that a boundary is coming, and a value that is stuck
without any import must be told as usual. The store cannot set it at the boundary without a scan. So the holder says that a value is
stuck, the graph's row keeps that wave's seq, and the header keeps the seq of the last crossing. A value has a gap if the first is
lower. An import that is refused leaves none, nor does one after which the value is mended before any other write.

**Only an evaluation ends a gap.** A value can be computed over a write that is then withdrawn, and come out as stored. Its mark used
to be lifted then. A followed value's is now lifted only while it is clean.

**Row `j` stayed,** against the plan. The last two variants show that the store must know which triggers a deploy has added. Making the
deploy wait beforehand would need no row. But the holder does not know of a deploy that has not committed, so it would have to bring *all*
values up to date, and values that nobody follows would hold up writers. The walk that decides whether a deploy needs the row was
removed, and [had to come back](bugs/an-old-import-silenced-later-deploys.md).

**A retry must keep the order.** Comparing the value's version would refuse it after a silent change too, and the first of two gaps
always. So a row for each trigger and value lists the gaps that can still be delivered. Telling a change deletes it, at the cost of one
read in a space that has had a gap. At first a retry took its gap off that row, and made an ordinary event of it. If the handler then failed,
the next retry could follow a later change. Now the event's source says that it is a gap, and it leaves the row only once it is handled.

**First values** had borrowed the notes, once 16,384 ids had been written while they were awaited. Treating each such deploy as a boundary
would have removed the witness too, but would stop writes for the whole build of an index that the value reads. For a while the witness
kept 32 MiB of ids, and beyond that a first value fired its own program. That broke a promise of 0.3.0. Versions cannot stand in for the record, since a deletion
leaves none. So row `a` is back, for this alone:

- The store takes notes only from the wave that says that the holder's record is full, at 4 MiB. In 0.3.0 it began with each such deploy.
- The value follows a wave after the inputs of all that it rests on. So the store walks only stored rows, and no order within a wave or a cycle matters.
- This walk guesses nothing, since the value has been computed, and the rows are what it really read.

**Earlier formats.** A mark of format 3 counts as stuck since its seq, and the start of the muting as the last crossing. Where that does
not tell, as with muted marks or after a restore, all marks count as older. A space that 0.2.0 left in an import has its corrections
and the import's changes in one, so all of them are listed.

The price: a stuck value that 0.3.0 rightly kept silent or rightly told is now listed. And a value counts as stuck until its next try, up
to 20 s after its input has been mended.

## Starvation

**A value that nobody reads or follows takes no turn.** 0.3.0 only had it rest after its turns, and not at all in a space with a followed
value, which might come to need it. Being wanted now passes down the chain of waits. Beside a value with 2 s of loads, 400 of 400 writes are
prompt, against at most 200.

**Writes under a lagging index get an allowance:** half the documents that the index has taken in. Stopping them was rejected, since a scan
can take minutes. Three things were missing at first:

- The wave that ended the lag let the writes go before the reader had run. Its reader now gets a turn at once.
- The writes before that turn could fill another wave, which ended it. The turn is now kept for about four round trips.
- Lag was noticed only by a full wave, which a slow index never makes. A client wrote 1,010,000 documents in 15 s, and three indexes had not caught up 90 s later. With the backlog counted, they had after 2 s.

Under three indexes, with commits of 10,000 documents for 15 s, on a development build and a crowded machine:

| Writers | A handler that counts all three | A small write under the indexes, median |
|---|---|---|
| One, rewriting | 1.5 s | 72 ms |
| Four, inserting | up to 18 s | 39 ms |

0.3.0's release build took 4.3 s in the first case, and had not finished the second after 150 s. The 18 s are the time to index four commits, and as much
again that is let in meanwhile. Bulk writers now go no faster than their indexes.

## Checks

The scheduler's oracle used to allow anything of a value that an import had changed once a load had failed. Now a told change never holds an
import, a silent one never a write, and a gap needs a value that was stuck at a crossing. It passed 1,500 new seeds of each of five
random tests. Never listing a gap failed four of them, and listing every stuck value all five. Lifting a suspect value's mark failed none, so that has
a test of its own.

The simulator had no imports. 199 seeds with them made 3,366 such commits, had gaps in 8 seeds, and passed.

## The barrier in 0.4.0

Derived values change in later waves, which cannot say what part each write had. So a space is on one side of a **barrier**: its
followed values' changes are either told or stored silently. A write of the other kind waits until a wave says that the holder has
computed each followed value, or found it stuck. A value that is stuck while the side changes has a [gap](../docs/programs.md#gaps).
So has one that may be behind a skipping commit when a deploy that can change it is the first to follow it.
If the deploy cannot change it, writes wait until it has caught up. See `store/rules/direct/barrier.rs` and `gaps.rs`.
