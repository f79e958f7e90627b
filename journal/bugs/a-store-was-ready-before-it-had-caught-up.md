# A store was ready before it had caught up

**Found by** two testers. A store that had been down for 12 s was ready with a third of the commits. Killing another store at that moment stopped every space.

**Cause.** A copy that its marker proves current takes part at once, however far behind it is, and even if it has lost its vote. Readiness asked only that it took part.

**Fix.** Once in each start, all copies must vote, and must have applied the best log that their recovery was shown. Copies that are moved there later make the store unready no more.

**Twin.** An executor that reached no store stayed ready. It now answers 503 after 8 s.

**Cost.** A rolling restart waits for each store to catch up.

**Tests.** `once_a_store_that_had_lost_its_votes_is_ready_another_may_die`, `an_executor_is_ready_only_while_it_reaches_a_store`.
