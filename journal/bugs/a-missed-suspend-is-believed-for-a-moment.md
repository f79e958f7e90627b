# A missed suspend is believed for a moment

**Open. Found by** a tester of the fix for [wrong clocks without a majority](wrong-clocks-without-a-majority.md).

**How it shows.** A leader's machine is suspended, and neither of its clocks counts that time. An event that it accepts just after waking gets the old time, and a delay that starts from it is short by the suspend.

**Cause.** Nothing on that machine shows the suspend. Until a message comes, it is in the same state as a machine that never slept.

**What was done.** [Rounds](timekeeping-kept-old-times-as-proof.md) end the belief with the first news: another store's report of its own jump, or the next round's answers. That takes about a second, or 5 s among more than eight other stores, and 3 s more if nobody answers. A dead store no longer adds to it. Also holding the timers of earlier events during the doubt that follows was tried and undone: after an ordinary outage, it let events cancel timers that had been due before them.

**Why it stays.** An event's time is fixed when it is accepted, and a later leader cannot tell a wrong one from that of an event which has waited through an outage. So there are two complete fixes, and neither was built:

- Half of all stores' machines answer before each event is accepted. That adds a round trip to every post, and in a large cluster hundreds of messages.
- Each timer is held until a later round confirms its event's time, and starts again if the leader changes first. That writes every timer twice, and makes timers late after an ordinary change of leader, so that events which came after their due time could cancel them.

**Test.** `known_issue_a_clock_that_missed_a_suspend_…`.
