# A rollback never reached a space during an import

**Found by** a tester of releases. Under steady commits that skip triggers, a deploy took 0.3 s, but a rollback failed after 30 s.

**Cause.** The move only polled, and never joined the line in which the two kinds of change take turns.

**Fix.** It is a party in that line. The tester's rollback then took 1.3 s.

**Test.** `a_steady_flow_of_commits_that_skip_triggers_lets_a_release_in`.
