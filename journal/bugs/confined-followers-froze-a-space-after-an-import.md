# A confined program's followed values froze its space after an import

**Found by** a tester who checked a record of requests against the promises. A confined program followed 30 looping values of its own. After one commit that skipped triggers, the owner's unrelated write and handler waited 39 s.

**Cause.** Between the two kinds of commit, [writes wait](an-outage-after-an-import-holds-up-a-space.md) for all followed values, and only slow loads ended that. An import waited in the same way behind an ordinary commit, and held back all writes after it.

**Fix.** Values that only confined programs follow count as stuck once they have been behind for 100 ms without a client's change, and are computed all the same. If a write of the other kind passes, their next change is a gap. On real processes the write took 272 ms, and the handler 282.

**What failed.** At first the 100 ms ran on through clients' commits. Beside 40 slow values and a commit every 20 ms, the owner's trigger then got 215 events of 400. How the marks brought that about was not traced. A write that waits holds back all of the other kind, so the time can start anew at each change. With that it got all 400, and 100 of 100 at each of six intervals from 60 to 300 ms.

**Cost.** A sound confined program whose value takes over 100 ms gets a gap if imports and other writes alternate, and its events say `merged` without need. The 100 ms are for each such alternation, not for each second.

**Left.** If an unconfined program follows the values, writes still wait for them: its trigger is promised exact changes.

**Tests.** `values_that_only_confined_programs_follow_…` and `known_issue_a_confined_value_that_the_owner_follows_…`. The scheduler's checker lets such a value be stuck only once its holder's waves have said for 100 ms that followed values are behind. With 50 ms in the executor, five tests then fail. It judges what triggers are told as before.
