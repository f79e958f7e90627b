# Deltas that wait for their base

## The problem

With [packed entries](packed-entries.md), a copy that could not read a delta's base wrote a marker over the row. A failed read may pass, but the marker stayed. If that befell every
copy that was left, at a start, in `cluster recover` or in `salvage`, an acknowledged write was lost that 0.3.0's whole entries would have brought back. A model's review found it, with a test
in which three copies replay one delta over an unreadable row, and are then mended. No gain may weaken a promise.

## Options

Only the last was built. The others were reasoned about, and nothing was measured.

| Option | Why not |
|---|---|
| Postgres's rule: a row's first write after a checkpoint is whole | Postgres has one checkpoint, which the log's writer knows. Here each copy flushes when it likes, deliberately not in step, and the leader packs before that. Copies would have to agree on checkpoints, keep their logs back to one, and replay from there over newer rows. And a running follower still reads bases from its state, as does one that has just taken a snapshot. |
| Apply nothing past the delta | One row stops a shard, and its log grows without bound. Different bad rows on each copy stop all three. |
| Put the deltas into the marker | Any value under that key hides the base, and a compaction then drops it. |
| Keep all deltas in one record | A hot document would have it rewritten, ever longer, with each batch. |
| **Each delta in a row of its own, beside the base** | |

## How it works

- **A read applies the deltas.** Nothing retries in the background, so there is no moment at which the base is readable and the row is not. Snapshots and backups read through the same
  two functions, so they get the newest value or an error, and never see a delta's row.
- **The next write tidies up.** A whole value or a deletion drops the deltas. So does a later delta whose read succeeds, since it is then stored whole.
- **A delta's key starts with its space's hash,** so a split needs no code for it, and it is cleared with its copy.
- **One record lists the rows that wait,** in the same batch, and each view holds it in memory. Without that, every read would need a second. While it is empty, a read costs one more branch.
- **Once a delta waits, so do the batch's later ones for that row.** A second read of the base might succeed, and would lack the first.
- The marker stays for a delta that does not fit a base which could be read. No later read would change that, and the simulator fails on any such marker.

## What is left

- **A block that never reads again, on every copy, still costs the row,** and the deltas after it. Whole entries would have rewritten it, if they were still to be replayed. Only a rule like Postgres's gives
  that back. An only voter logs whole rows, so it takes all copies, or the last one that a recovery has.
- A copy that is mended still counts as damaged until it is replaced, as after any failed read. If all are, emptying one store's folder gives a sound copy, from which the others are then replaced.
- Deltas have no limit while they wait, and each read of a mended row applies all of them until its next write. The record is written whole with each batch that changes it.
- `salvage` names the copies in which a read has failed. It does not read the others through.
