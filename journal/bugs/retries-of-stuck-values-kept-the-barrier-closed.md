# Retries of stuck values kept the barrier closed

**Found by** a model, on real processes. With 40 costly followed values over an unreadable document, and six clients that kept reading some, the first write after an import waited 14 s in three runs out of three. In the scheduler's test, values that took 25 s together still held all writes after 100 s.

**Cause.** The barrier opens when all followed values are current or stuck at once. Stuck ones are tried again after 1 to 20 s, and did not count as stuck meanwhile. So if a round of tries took longer than that, the first was started again before the last had failed.

**Fix.** A value stays stuck through such a try. Only a change to its inputs, a skipping commit or a new trigger makes writes wait for it again. The cost is that a mended value counts as stuck until its try has ended, and not only until that has begun. On real processes the write now waited 4 s.

**What failed.** Keeping the one flag set. A value that needs a stuck one fails at once, so the random tests found a space that never settled after the mend. Whether a try is due is now a flag of its own.

**Test.** `stuck_values_that_take_longer_than_the_pause_between_their_tries_hold_no_write_for_good`.
