# A late machine kept asking for the time

**Found by** the simulator. At 17682b36, twenty slow machines had not settled 300 s after losing all power. Later commits hid it: the same seed passed, but needed 186 s.

**Wrong guesses.** We suspected the day's new work, such as the tick's period and the rota. None of the causes is in it, though its load may have tipped the run. The first two showed once every message was logged with its cost, and summed by machine and kind.

**Cause.** Lateness caused work, [again](saturated-machines-copies-never-caught-up.md).

| Found | Fix |
|---|---|
| An answer that takes over 500 ms proves the time too loosely. A node that lacked proof asked each store that it heard from every 100 ms. So a late machine asked up to 175 times a second in place of 16. That took a fifth of its core or more, and its queue grew past a second. | It waits four of that store's round trips, up to 3 s. Two slow answers in a row are needed, so a single stall puts no question off. |
| That machine's links broke. Each call to its shards then asked the followers ten times a second. One sent 260 refusals a second and was saturated in turn. | For each caller and shard, one refused call searches, and the others wait for what it finds. |
| Found by reading the planner: stores that come back can reach the controller before their leaders hear them. The outage then counted as over, and their copies as lost. In its test that cost 588 needless copies. | No lost copy is replaced for 12 s after an outage. |

Seconds to settle after half of the fleet came back, and after the loss of power:

| Seed 0 at 17682b36 | | |
|---|---|---|
| As it was | 59 | over 300 |
| With the first fix | 18 | 20 |
| With the second | 18 | 18 |
| With both | 17 | 19 |

Any change alters the whole run, so one seed proves little. On later code, the slowest phase of seeds 0 to 3 took 186, 68, 17 and 100 s. With all three fixes, that of seeds 0 to 5 took 29, 20, 19, 19, 20 and 37 s, and that of seeds 6 to 11 took 21, 26, 22, 18, 19 and 85 s.

**Cost.** When no new calls come, waiting ones may learn of an election about 100 ms later, as a lone call always did. A store that stays away when the others return is replaced 12 s later.

**What is left.** Seed 1 at 17682b36 saturates the whole fleet when half of it returns, even with all three fixes. Without any, its run differs from the start, and that phase settled in 66 s.
Over 50 moves begin within seconds of the return. We took them for repairs, but the third fix did not stop them. A guess, not tried: the controller was elected during the outage, and has never heard the groups that lacked a quorum, so their stores look idle. It counts its tally as whole all the same.
A simulated machine that is a second behind hardly recovers, because its links break and are dialled again at once. The real transport has [a leeway](a-saturated-node-never-regained-its-links.md) and pauses between dials, which the model lacks.
With the leeway alone added to the model, seed 0 settled in 25 and 15 s, but seed 1, with two of the fixes too, had not after 48 s. The model was left as harsh as it was.

**Tests.** `a_machine_whose_answers_all_come_late_does_not_ask_ten_times_as_often`, `calls_that_wait_for_a_silent_leader_do_not_each_keep_asking_its_followers` and `stores_that_are_back_from_an_outage_keep_their_copies_though_their_leaders_hear_them_late`.
