# A deleted tenant's watch went on into the next tenant

**Found by** a tester of the clients, on a node whose clock was a minute ahead.

**Cause.** Watchers share a topic, which was dated by its node's clock. The leader compared that with the time of the deletion, by its own. The other way round, a leader that had been ahead ended all new watches.

**Fix.** A topic names the seq of its first state, and a deletion at a later seq ends it. No clock takes part.

**Test.** `no_clock_holds_up_a_deletion_or_decides_which_watches_it_ends`.
