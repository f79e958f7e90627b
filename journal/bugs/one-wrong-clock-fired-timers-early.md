# One wrong clock fired timers early, and refused fresh keys

**Found by** a reading of the manual, which admitted the early timers, and by a tester of the clients. With one store 25 hours ahead, every write of the npm package to a space that it led got the final `key_expired`. With one node an hour ahead, valid tokens were called expired.

**Cause.** Each node believed its own wall clock.

**Fix.** A node asks up to four stores on other machines for their time, and carries their answers forward by its monotonic clock. If its own is over a second from the median, it goes by that. All of a node reads the time in one place, so no rule had to change.

**What failed.** At first a node asked only at intervals, and in two runs of three a restarted store led its shards before it had an answer. It now asks as soon as it has a map, and again ahead of its replies to any store that has not answered.

With one answer it first took the earlier time. A tester of that fix showed that a clock which was a day behind then spread to a right machine, whose 16 timers of an hour all fired when the third machine came. It then kept its own time, and only fired timers by the earlier. That was not enough either: see [what replaced it](wrong-clocks-without-a-majority.md).

**Considered.** Timing delays by the age clock, which stands still while a cluster is down, so timers would be late by the length of every outage.

**Cost.** Four questions from each node every 5 s, and up to four more links. The simulator's nodes have no such correction, and go on testing the rules under wrong clocks.

**Tests.** `a_leader_whose_clock_is_days_ahead_fires_no_timer_early_and_takes_fresh_keys`, `a_timer_waits_for_as_long_as_the_clock_may_be_ahead`, and those of `node/src/timekeeping/tests/`.
