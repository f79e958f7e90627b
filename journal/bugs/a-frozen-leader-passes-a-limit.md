# A frozen leader passes a limit

**Open.** It has been known since [limits](../request-policies.md#limits) were built. The simulator's checker excuses attempts that overlap a freeze.

**How it shows.** A leader freezes with limited attempts under way. Its successor starts its own after a few seconds, so a server sees more than `atOnce`. If the first wakes, what it was about to send comes on top of `perSecond`.

**Why no fix is possible.** The successor cannot tell a dead leader from a frozen one, and beside a dead one it must go on. So at some moment it has `atOnce` attempts open, or has used its rate. Take the same history with a leader that froze between its last check and its write to a socket, and wakes at that moment. Nothing that either knows differs, and the limit is passed. A deadline or a lease only moves that last check. Waiting ten minutes would not cover it, since a freeze has no bound. Only the server could refuse such an attempt.

**What bounds it.** The excess is what the frozen leader's own limit had let through, and it breaks all of that off once it has stepped down.

**The pause.** The same argument needs the successor's wait of 2 s and a window after a crash. A split or a planned handover could pass its counts on instead. That was not tried.

**Test.** `known_issue_a_frozen_leaders_attempt_does_not_count_against_its_limit`.
