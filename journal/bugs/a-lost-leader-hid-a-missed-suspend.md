# A lost leader hid a missed suspend

**Found by** a reading of the guarantees, which left it out of the fault model.

**How it showed.** A space's three copies miss an hour's suspend, and wake before the other machines. Their leader takes a cancel that is half an hour late, and dies. The cancel counted in 24 of 24 simulated seeds, among 7 to 14 machines.

**Cause.** Only the leader that made a stamp checked it against the next comparison.

**Fix.** The next leader doubts the unchecked stamps that it inherits, if it has since found two machines' clocks to have fallen behind a known time (`node/src/cores/time/stragglers.rs`). Two clocks agree with each stamp, so it takes two to make one wrong. A cancel that this leaves open is listed for an operator.

**What failed.** [Two earlier attempts](../open-cancels.md#what-no-rule-can-settle) doubted after every loss of a leader, or after any dispute. We blamed the second's failure on plain kills that look like a dispute, but could not show that. With that attempt put back, no node saw a dispute in 17 runs of `a_cluster_grows_to_twelve_stores_…`, nor in 300 seeds of `no_other_fault_looks_like_a_clock_that_differs`. A step of that host's clock would explain it, which is a guess. The new sign needs clocks that differ from each other, so the processes of one host cannot give it.

**Cost.** If two clocks fall behind just as a leader is lost, cancels of its last seconds may go to an operator needlessly. To a process that has just started, clocks that were always behind look the same.

**What stays.** The next leader may hear at most one of the wrong clocks, because the others are dead or were set right. All that it sees is then a plain outage beside one wrong clock, in which the cancel must count.

**Tests.** `a_late_cancel_does_not_count_although_all_its_clocks_…`, `a_cancel_that_referees_agreed_with_is_not_guessed_…`, `one_wrong_clock_never_looks_like_two_…`, `two_clocks_that_stay_behind_…`.
