# Old rows stay where they lie

## The problem

A review listed code that serves only earlier releases' data, and proposed to convert those rows once, in one place. The module `store/src/format/old/` does that for each row's layout.
The rest was read for a conversion that loses nothing. None of the conversions below was built.

| Code | A conversion | Why it stays |
|---|---|---|
| [Deltas that wait](waiting-deltas.md), in `replica/src/waiting.rs` | Apply them when the folder opens | They wait because their base could not be read. A conversion that cannot read it either must drop acknowledged edits, or refuse to start a store that is otherwise sound. With none waiting, a read pays one test of an empty option. |
| Keys and outcomes of format 1, in `rules/events/sweep.rs` | Move them into periods | That is a chore with a cursor too, and a look-up needs the old place until it has ended. The sweep is the same work, and ends a retention after the upgrade. |
| Gaps in an outbox's numbers | Number the rows anew | The numbers are in effects' ids and in their targets' marks, so an effect could be applied twice. |
| `ForceRetry` | Make such a failure final, or retryable | Format 1 did not record whether its sender had a reply. Only the operator knows. |
| Both `wipe.rs` | | They are the conversion: one writes the files anew, and the other is its thread. |
| `is_suspect`, in `Prepare` | Drop it | 0.5.0 expects the byte. In a stamp, it now [marks a setback](never-store-a-doubt.md#cancels-after-most-clocks-went-back). |

## What went

A replica keeps its records in the log and takes a swap of voters at any version, since no release that lacks those runs beside this one.

One gate on version 4 is left, in `awaits_swap`. Production never rests at that version. But most of the replica's fault tests run at it, and get groups of four voters that way.
It goes once their harness moves copies by swaps.

## The fixtures

`format-5-points.tar.gz` is a continuous backup that 0.5.0 wrote: a whole copy of one space, and then changes that edit it and make all else.
