# A store with a bad file vouched for its copies

**Found by** a tester of [the fix that lets a store run with a bad file](a-compaction-cost-every-state.md), which caused it.

**How it showed.** A document had a bad block on two stores, and the third had one in another shard. Compactions met all three. The third store gave up its state, was short of room, and deleted the old one with the only sound copy of the document.

**Cause.** A file that a compaction lists marks no copy as damaged. So both other stores answered that their copies were whole.

**Fix.** Each envelope says whether its store has a bad file, and such a store counts as no sound source for any group. That guards the deletion, and also the giving up of a state on a full disk.

**What it cost.** One bit of the envelope. A repair that lacked room waited for the operator while a neighbour had a bad file, even in another shard. So such a store now vouches for the copies that it has read whole since.

**What is left.** The store still sets its state aside beside such neighbours, or three stores with bad files would wait for each other for ever. With the same rows bad on both others, which is beyond the fault model, those rows answer 503 until the state is moved back.

**Test.** `a_copy_without_rows_counts_only_the_sound_ones_among_the_others`.
