# Saturated machines' copies never caught up

**Found by** the simulator. Twenty slow machines never settled under 200 requests a second, so the test's load had been cut to a fifth. Even then, settling after half the machines returned took 232 s, over 300 s and 99 s in seeds 1 to 3.

**Cause.** Lateness caused work. Every timeout answered a late peer with more packets, and packets were what it was late with.

| Found | Fix |
|---|---|
| For each slow call, a gateway asked all copies for their status five times a second. | It has one question at a time out to a copy. |
| A copy counted only within one heartbeat of its leader. One that was steadily 300 ms behind was missing for good, and as a learner never promoted. | It counts while it advances within 1.8 s. |
| Every store probed four far executors once its own were 30% busy. | A store without an executor of its own does so, in a large cluster, only once its machine's are saturated. |
| Calls were sent again after 700 ms, and searched for a leader every 100 ms, whatever answers took. | Both wait for a multiple of the caller's recent round trips. |
| A saturated follower got as many packets as any. | A spare one gets three for each span of its lag. |
| Saturated leaders ticked as often as ever. | Ticks keep an eighth of the quorum's lag apart. |

With the smaller load, every phase of seeds 0 to 5 now settles in 11 to 17 s.

**What it cost.** After a spell of slow answers, a lost call is sent again up to 8 s later.

**What is left.** Under the full load (`--full-load`) the machines are about 75% busy, and some stay saturated. Seeds 0 and 2 to 5 then settled within 69 s in each phase, but seed 1 had not after 258 s.
On later code, seeds 1 and 6 needed up to 245 and 286 s of the 300 allowed. The slow runs show bursts of handshakes, as links break, and moves that go on meanwhile; neither was mended.
Holding back all moves and handovers while any running copy lags was tried, and undone: seed 1 then needed 212 s in place of 295, but seed 3, which had needed 263 s, did not settle at all. Which seeds are slow changes with any change of a core.
Seeds 0 to 6 were run before and after voters that catch up came to keep their votes. The slowest phase took over two minutes in three of them before and in five after, and seed 6 then did not settle. That seed had no such voter.
With the smaller load, two runs of seed 0 print the same, and no phase of seeds 0 to 7 takes over 24 s of the 300 allowed.
So the full load has a test of its own, `known_issue_a_slow_fleet_under_five_times_that_load_may_stay_short_of_copies`, which fails only for a broken promise.

**Tests.** `a_slow_fleet_that_starts_at_once_forms_and_comes_back_from_its_faults`, `a_follower_that_is_always_half_a_second_behind_counts_and_is_sent_fewer_packets` and `copies_that_answer_late_are_not_buried_in_questions`.
