# The outbox

An effect must arrive exactly once and in order if its wave commits, and never otherwise, although for some
seconds of a handover two executors may both be draining. Options marked *reasoned* were not built.

The numbers and marks still stand. Draining has since moved [to the leader](effects-in-bulk.md), with its own trims and limits.

## What the target remembers

| Option | Verdict |
|---|---|
| A set of the ids that it has applied (*reasoned*) | Grows for ever or must expire, and gives no order. |
| Fence deliveries with the source's lease (*reasoned*) | The target's shard cannot check another shard's lease, and a resend after a lost reply is still a duplicate. |
| Gapless numbers for each pair of spaces, and one mark at the target | Chosen. One integer a pair, order included. |

The store numbers rows as the wave commits. Numbers given by the executor would have gaps wherever a run was
withdrawn.

This leaves the drainer with nothing to get right. It sends what it believes to be next, and the target's
answer, its mark, corrects it in either direction. It deletes rows only up to a mark that it has been told.
So a drainer may begin with the first rows that the feed shows, without waiting for a scan of the store.

## Effects within a space

Running them from memory (*reasoned*) would save a commit's latency. But the receiving run would then depend
on a sender that can still be withdrawn, and the stored row would have to be kept from running a second time.
They take the same path as all others, at the cost of one more round trip.

## Memory and failing targets

Each target has its own queue, one call in flight and its own backoff, from 20 ms to 1 s. Rows from the feed
are kept up to 1 MiB a target and 8 MiB a space, and the rest are loaded when their turn comes. A target that
takes nothing gives up its rows and is then tried with one. In a test, 20,000 rows for an unreachable target
leave the executor under 2 MiB, while another target's effects each arrive within 30 simulated ms.

One call in flight means that an effect may wait a round trip for the one before it. Several in flight
(*reasoned*) would need care over reordering, and a busy target gets large batches as it is.

## Trimming

A trim is a write to the log. Trimming each delivery would add one to the two that an effect already costs,
so marks are gathered for 500 ms or 10,000 rows. A new holder may therefore deliver up to that much again,
which the mark absorbs.

## The limit on rows

The executor must fail a run that would overfill the outbox, but sees neither delayed sends falling due nor
others' trims. It keeps an upper estimate: the store's last count, plus every effect since. Failing on that
alone would refuse runs in a space that had long since drained, so a run that does not fit is put off, once,
until the store has counted again.

## After a loss of data

A takeover from a lost majority can turn one side of a pair back in time. At first this was only documented: a
source gave out numbers again and the target dropped those effects as duplicates, or a target waited for ever for a
row that the source had trimmed. Reading the code for the fix showed more of the same kind. Seqs were reused too, so
an `expect` could match another write's version, and a new HTTP request could carry an old one's idempotency key. And
the order to replace the leases lived in the heir's memory, so its crash left a holder with lost writes in its cache.

| Option | Verdict |
|---|---|
| The source adopts a mark that is beyond its last row (*reasoned*) | It cannot tell once it has made as many rows as it lost. |
| Renumber the pending rows (*reasoned*) | Those that were delivered but not yet trimmed would be applied twice. |
| A repair command (*reasoned*) | Effects are dropped until someone runs it. |
| Eras, and a delivery that says which numbers have no row | Chosen. No stored row changes shape. |

The era is the count of takeovers, which the group's generation already holds, so it is durable and passes to both halves
of a split. Seqs, epochs and outbox numbers go on from the era times 2^44. The cost is that the drainer now has one
thing to get right: it tells a target to skip only what a load from a committed snapshot has shown to be empty.

Eras need someone to declare the loss. For leases and outbox rows they have given way to [random leaderships](restores.md), and now cover only seqs.
