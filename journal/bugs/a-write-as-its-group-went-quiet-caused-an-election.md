# A write just as its group went quiet caused an election

**Found by** asking why the simulator's missed suspend left a cancel to an operator among 14 machines, in 13 of 60 seeds. The test had been taught to accept that above nine stores, on the guess that a doubt there outlasts an election.

**A second wrong guess.** The leader changed about 1.2 s after the cancel, so we blamed the planner, and held back transfers during a doubt. The same seeds failed. A trace showed a plain election against a healthy leader.

**Cause.** A leader goes quiet at the beat after all followers have agreed to. A write that began and committed between those two beats woke the followers, but their consent still counted. So they waited for heartbeats that never came. No wrong clock is needed: any two writes about a heartbeat apart could do it, if a second without work followed.

**Fix.** Each new entry voids the consent. All 50 such seeds that were run again pass, and the test's exception is gone.

**Tests.** `a_write_just_as_its_group_goes_quiet_causes_no_election` and `no_cancel_is_left_to_an_operator_among_14_machines`.
