# Copies on one machine passed for three

**Found by** a tester of the operator's tools, as a twin of [a founding with one copy](a-founding-made-one-copy-on-three-machines.md).

**How it showed.** One of three stores was started again with another's `--machine`. `status` showed no group short of a copy, although the loss of that machine would stop every shard.

**Cause.** The planner moves such copies apart if there is a further machine. But the status counted stores.

**Fix.** It counts machines, so those groups are `underReplicated` and `short` until a third machine has a store.
The store is not refused, since its disk may really have been moved there, and its copies are needed. It stays ready for the same reason.

**Test.** `copies_that_come_to_share_a_machine_count_as_one_until_another_machine_joins`.
