# A closed space held a host's places

**Found by** a tester of the rebuilt requests. No release had it.

**How it showed.** 250 requests were answered while an interrupted restore kept their space closed. Other spaces then got about ten attempts at once to that host: 83 of 160 left in 20 s.

**Cause.** An answer that [waits to be stored](an-answer-was-thrown-away.md) kept its place, which counted against its host for all spaces.

**Fix.** Once its attempt has ended, a place counts only against its own space's share. That still bounds a space's answers in memory, though no longer their sum over many closed spaces.

**Tests.** `answers_that_wait_for_a_closed_space_leave_their_host_to_other_spaces`, `ended_attempts_count_only_against_their_own_space`.
