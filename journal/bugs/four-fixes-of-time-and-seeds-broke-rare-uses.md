# Four fixes of time and seeds broke rare uses

**Found by** a tester of those fixes.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A clock that cluster and place share fell behind, and all points were dated anew, so `restore --at` brought later writes | Only the last point's file was asked for its time, and the wrong clock had written it. | The first must agree too. | `a_clock_that_falls_behind_in_the_cluster_…` |
| A schedule that was deployed after a clock went back, and then changed, waited for its old time | The space's last tick was taken for this schedule's. | One that has never ticked has nothing to repeat. | `a_schedule_that_is_deployed_after_the_clocks_went_back_…` |
| A retry drew other numbers, if the run had failed for its triggers' size | That failure is made after the run, and dropped its seed. | It keeps it. | `a_retry_draws_the_same_numbers_after_its_triggers_…` |
| Assigning to a disputed `ctx.event.acceptedAt` threw | It had only a getter. | It has a setter. | None |

**Cost.** None.
