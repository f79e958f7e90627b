# A feed gave part of a commit after a deletion

**Found by** a record of clients under faults, in one of three seeds. A slow consumer had read a space's state through `a/10`. The space was deleted and used again. After the reset, a commit of four documents came with `a/1` alone.

**Cause.** While a consumer is in the middle of a space, commits are cut down to the documents that it has been given, since the rest comes as state. A deletion's reset went through to the consumer, but the track kept its place in the old tenant's documents. The other three documents would have come later, as state, so nothing was lost. 0.6.0 has the same code.

**Fix.** A reset in the middle of a space takes the space back, as a restore does. The consumer gets one reset and then the new state.

**Options.** Forgetting only the place would give a second space with the same hash its state again without a reset. Passing the log's reset on and also taking the space back would reset it twice for one deletion.

**Test.** `a_space_that_is_deleted_while_its_state_is_read_…` fails without the fix: `a` came as a commit and `z` as state.
