# A long handler on a crowded thread starved

**Found by** a tester of the core.

**How it showed.** 64 spaces kept one thread busy, so a run of 0.4 s took 25 s. Such a handler on a hot document never ended, and the document's writer kept getting 503.

**Cause.** Turns stopped doubling at 16 s.

**Fix.** They go on doubling. A turn still ends with its wave, its lease or its leader.

**Cost.** One turn can hold direct writes for as long as the run takes. They were held without end before.

**Test.** `an_unused_turn_lapses_and_the_next_is_longer`.

**Why there is no bound.** Any bound starves the runs that need longer. The doubled time only says when a turn lapses. The turn ends with the run's wave, so writes wait for one attempt, which the limits of a run bound.
