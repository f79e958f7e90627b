# One jumping clock misjudged a timer

**Found by** 3 of 2,400 seeds of `tidewell-lab sim --timers` at 661811da, and by the ordinary seed 176001906 at fee7cd3f. With a judge that knows each event's true time, 8 of 1,900 seeds failed. A tester of the operator's tools then showed the second and third cause on real processes, in most attempts.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 176001906, 175001332 | A timer ran 492 ms early. Another rang although it was cancelled 1,085 ms before. | A node followed its own clock up to a second from the others', either way. | It follows it for 400 ms. A clock that has left the others dates no timer before their time, and fires none before it. |
| 175000306, 175000349, 175000875 | Cancels counted that were up to 3.8 s late. | In a dispute a leader claimed the latest time, which was its own clock's. So it could miss a suspend as long as its lead, and both ends of its doubt seemed to have moved alike. | It claims the latest of the other clocks. A doubt whose early end is not proven shows no cancel in time. |
| 175000036, 177000249 | A cancel counted 3.1 s late, and one was ignored 1.2 s early. | A stamp that was read again after a suspend happened to fit one of the disputing clocks. | Another machine's monotonic clock shows the suspend. The reading is then only an upper bound. |
| 175000724 | A timer rang 1,012 ms early. | A missed suspend of 755 ms passed the followers' check, and the clock then ran ahead. | The check allows 600 ms, where it allowed a second. |
| 175001445 | A cancel counted 1.9 s late. | The leader missed a suspend, and then stood still while a follower's echo waited for it. By then the echo agreed. | A leader that has stood still asks again. A repeated echo no longer waits for company. |

**Cost.**

- A timer on a machine whose clock is 50 to 400 ms behind is late by that much on that clock.
- An append that takes over 600 ms to arrive waits for the leader's word. That took a second before.
- A leader whose clock is ahead in a dispute may step down if another clock then jumps forward.
- With one store dead, a clock that is ahead and gains over 100 ms a second deposes the leader whose clock is right. A tester of the fix saw 22 and 40 such steps in 35 s, waits of up to 3.8 s, and about 30 timers left to the operator. There were none before, nor at 83 ms a second.
- After a suspend in a dispute, more cancels are left to an operator.
- After a suspend of under a second, stamps can be up to 600 ms early until the next comparison.

**What was rejected.** A new line of moments for each suspend that another machine shows would need no rule in the store. But beside a monotonic clock that runs fast, held timers would never fall due. Judging cancels by the ends of narrow doubts would misjudge them under right clocks and slow answers.

**What is left.** Both are known issues.

- If no other machine shows the suspend, because all slept or the others have restarted, one that is as long as the clocks were apart gives the readings of a slow clock that was set right. Only leaving every such cancel to an operator would rule that out, after each dispute.
- A missed suspend passes if the network holds the echo back for as long, less 600 ms. A slow append gives the same readings. Asking twice would add a round trip to each commit on a slow link, and two late answers would still pass.

**Tests.** `a_clock_that_is_under_a_second_off_…`, `beside_a_dead_machine_a_clock_that_steps_…`, `a_late_cancel_does_not_count_because_a_clock_that_is_ahead_…`, `a_cancel_does_not_count_by_a_doubt_…`, `a_suspend_that_another_machine_has_shown_…`, `only_a_monotonic_clock_that_has_stood_still_…`, `a_missed_suspend_passes_only_if_…`, `a_pause_of_the_leader_hides_…`. The first replaces a test that demanded the old second.
