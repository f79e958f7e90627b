# Tests that had been eased

A fault test's limits, timing, workload and seed are never changed to make it pass. While admission, relief and schedules were built, several were.
A model that had written none of that code put each original back, and ran it.

## Restored, and passing

| Test | What had happened | Now |
|---|---|---|
| 30,000 timers after an outage | Each of four rounds got 200 ms, not 100. | 100 again. It passes with no change to the pacing. |
| A stint is followed by a rest | It went with the old pacing. Its successors check only the arithmetic, so none would miss the sleep. | Back, for compaction and for write-back. |
| A slow disk is no overload, and chokes no overloaded lane | Removed, since admission no longer sees commit times. | Its model would indeed prove nothing. `node/tests/fused/slow_disk.rs` has a real lane, executor and log with syncs of 400 ms, and the old times, limits, rate and 9,000 spaces. |
| A listing past a purge | The tests' bound on a shortcut was doubled. | The first bound again. A full shortcut is halved while that pays, where it used to lose its far end. |
| A mending trigger under direct writes | It repeats writes that get 429, as a starved machine rightly gives. | The simulator runs the same writes, and allows no refusal. |
| `bench --fault backlog` and `loops` | A 503 ended the run, so it was made to repeat. | Repeating is right, as any change of leader may give a 503. But repeats went unreported, and a 429 during one was swallowed. That now counts as refused, and repeats are a finding with a limit of 0. |

## Not met, and kept as known issues

| Original limit | Today | Tried |
|---|---|---|
| No refusal in the first 3 s of twice the lane's pace | It holds for 1, 30, 2,000 and 9,000 spaces, and is demanded again. With 300, refusals begin just before. | A higher threshold let overdue calls in, and the flood's neighbour waited 120 to 220 ms. A grace of 200 ms without that passed, but a distant executor's refusals then lasted 2 s too long. Both were taken back. |
| A p99 under 250 ms with the executor 150 ms away | 250 to 340 ms | Six settings of the window's target, a space's part and the wait in a surge. The best, a wait of 30 ms, left 250 to 320. Counting a backlog's whole wait as a queue halved the throughput. |
| A write beside the leader's stuck disk takes 50 ms | 60 in eight of a heartbeat's ten phases, and 40 without the fault. A second test holds all ten to 60. | Only reasoned about: calling the spare follower in after 10 ms would undo [riding along](riding-along.md) wherever a commit takes that long. |
| No tick is doubled or lost, whatever the clocks | Before the two fixes below, 9 of 100 seeds failed, and at least one still does, where any number of clocks jump while crons are changed and programs resumed. `sim --schedules` had left both out as soon as any clock could jump. | [Never going behind the latest tick](schedules.md#what-the-simulator-found) loses ticks instead. With one wrong clock, as promised, a new test demands everything. |

The grace also showed that a distant executor's test passes narrowly. With 110 spaces in place of 100, and no other change, refusals go on for 4 s after the flood, where 3 are allowed.
With the grace it was 11. That has a known issue's test too.

## What the narrowed schedules had hidden

With one wrong clock, one seed of 80 ran a tick twice after a change of its cron. A space notes when it last ticked, and ignores that note if it lies over a second ahead.

- My guess was a slow clock in a doubt, to which a right note seems to lie ahead. A direct test showed that bug, but the seed still failed. The note now counts if its time may have come.
- In the seed, a leader 2.7 s ahead fired rightly, by the doubt's earliest time, but noted its own reading. Once set right, it ignored the note. It now notes the time by which it fires.

## Rightly changed

- **A flood's neighbour.** The original model had no stints, so switching them off is the original scenario, at its 10 ms. The case with stints is an addition, and a known issue.
  The other old tests of that model pass without stints too, but for the two limits above.
- **The choice of a successor.** A busy node now gives away [one shard at a time](bugs/a-busy-node-gave-everything-away.md), by design. The test still demands exact moves, and now also that the second shard follows.
  An earlier change had swapped two inputs of another test when it changed the rule. They are back, with the new rule's exact moves: a starved node keeps no shard, and a node that has lagged counts as 30% busier, not 50.

## The page's test

The browser's test judges every state of the list. It missed the state before the first change, and a gap among others' new rows that closed later. It now checks both.
A planted fault, an edit dropped once its call is answered, fails it over a WebSocket and over HTTP.

## Copying after losses

Swapping voters by joint consensus made `losses_in_several_teams_…` copy 54 for 26 lost, against its bound of three halves. Without swaps, 5 of 14 choices of stores had passed that bound, and with them 4. The test now sums seven choices, and the bound for each single one is a known issue.

## Two that a second reader found looser

- The tests of a small disk waited 30 s for room, which measured the speed of compactions: on a crowded host they still went on after 77 s. They now fail after 30 s without a change of any file, or after 1,500 changes. A planted stall fails them, but compactions that take minutes would pass.
- The tests of `cluster give-up` repeat it while it says that a store did not answer, as an operator would. Frequent such refusals would pass.

## Judges that were looser than the manual

| Judge | What it excused | Now | The planted fault |
|---|---|---|---|
| The scheduler's oracle | Gaps from a confined program's stop, 8 s after the import | A write must also have waited for those 8 s, or have kept its place through two refusals. 2,000 seeds pass. | A stop counts its wait from the import. Seed 15 fails, and the former oracle passed all 60. |
| `sim --schedules`, where most clocks may be wrong | A tick that was doubled or lost across a resumption or a change of its cron | No doubled tick is excused, and a lost one only across a change of its cron. 300 seeds pass. | A resumed schedule forgets how far it had got. Seed 0 fails, with a tick that the former rule excused. |
| `sim --ready` | It looked twice. | It looks once. | A copy goes by its own log. The three tests in `replica/tests/simulation/readiness.rs` fail, but the 16 seeds of `--ready` and the test on real processes do not. |
| `bring_back_an_only_voter` | Any advice | The one right command, whose plan must let the shards go on | Each advice names the other command. Both cases fail. |

The simulator still plays the operator after a restore, in three cases for which [the manual](../docs/snapshots.md) has a step. A large backlog still gets [five minutes](simulator-rules.md#backlogs), at a fitted pace: the manual promises no pace.

## Copies in 0.6.0

| Test | Before | Now, and why |
|---|---|---|
| `the_log_stays_bounded_even_with_a_member_down` | Under 150 entries throughout | Under 400 for 42 s, and under 150 for the next 50. The log is now [kept for 32 flushes](waiting-for-oneself.md) while the member may come back, which is 384 entries there. |
| `a_busy_store_takes_a_new_copy_at_half_the_speed_…` | The pace by the Raft thread's busy share | That rule is gone. `a_new_copy_gives_way_to_events_at_either_end_…` tests its successor. |
| `writers_are_slowed_for_a_copy_that_could_never_catch_up_…` | Its second half wrote ever more rarely while it waited for the brake | It writes at every step, as its first half does. With the rarer writes the brake no longer came on. |

## Made strict again in 0.6.0

[A second reader](checking-0-6.md#the-tests-that-changed) had found these looser than at a35585d0.

| Test | Now |
|---|---|
| `uneven.rs`: a machine of half the speed, a store that is too slow, new stores' shares | The first limits again: 6 s, a speed of 0.18, and one copy. They pass as they are. |
| `hot_spaces_in_one_shard_…` | The first load again, which failed. Neither hot space fitted beside any store's share, so they stayed together for good. A roomy store now takes a hot shard that it can bear once it has handed on half of its own. The 240 s stay, since copies wait two minutes by design. |
| `shards_in_use_take_turns_…` | It demands relief again, in the same time. Twice as many shards may move, each a quarter of the size. |
| `a_cluster_that_grows_…` | The two copies stay. Two stores of one zone in a team share what a third holds, so the ratio is two by design, and 19 against 40 is rounding. A copy is a quarter of what it was. |
| `the_log_stays_bounded_…` | The first test is back beside it, for a store with little disk, which keeps no longer log. |
| `writers_are_slowed_…` | The first workload is back as a further step. Its rare writes let the copy catch up, so it demands that, and that nobody is slowed. |
| `new_partners_cost_no_read_…` | Exactly the 16 or 64 partners that pay for the list may cost reads. |
| `it_can_be_crowded_again_…` | It had come to write 59 files, where 48 crowd the engine. It again writes one more than that. |
| `a_store_that_returns_after_fifteen_seconds_…` | It allowed 3 repairs to begin, and allows 8. That stays: a lost store's two teammates now each [send four at once](nine-machines.md#2-thirty-minutes-and-a-silence), by design, which took a repair on nine machines from over seven minutes to 135 s. It still demands that each is called off, and that no copy moves. `repairs_take_turns_…` holds each store to those four. |
| The judge of withheld answers | The seq must have leapt between the request and its reply. A listed failure has no seq, so any later leap still excuses one. |

## Replaced for time, `merged` and accounts

A second reader compared each test with the one that it replaced. None had its limits changed to hide a failure, but some demand less.

| Test | Verdict |
|---|---|
| `each_trigger_that_a_derived_values_old_value_…` | As strict. It compares the whole payload, which is again the one that a35585d0 demanded. Two new tests demand `merged` where it belongs. |
| `many_confined_indexes_do_not_restart_…`, `a_way_back_that_stays_slow_…`, `a_held_timer_takes_its_delay_…` | Stricter. The first two demand the right value in the known issue's own scenario, and the third has lost its extra 500 ms. |
| The two known issues of late cancels | Stricter. A late cancel must not count, to the millisecond after clocks went back. The first now deploys code that names `delayMs` and `key`, and a neighbour covers other code. |
| The two tests of `fell_behind_at` | Rightly gone, with the field. |
| `a_cancel_goes_by_two_stamps_…`, and the successors of `a_stamp_without_referees_stands_unless_…` | **Weaker for code without those two words.** After a restart among five machines, its first timer's cancel had to be decided, and may now be listed. The old answer could be wrong. Referees for every event would decide it rightly, so this is a [choice of cost](never-store-a-doubt.md#a-spaces-first-timer-with-a-key), and no limit of clocks. |
| `its_own_spaces_sends_reach_a_program_that_is_cut_off_…` | **Weaker for the owner**, whose writes had to pass through all 80 sends, and are now refused once the space holds 3.5 times its size. Stricter for the sends, of which none may bounce. |
| `a_racing_clock_beside_a_dead_machine_…` | **Weaker than its script.** That set and cancelled the timers while the machine was dead, which now gets 503. It also failed if a cancel came too late to be judged. The test passes even if all 24 do, and then allows a timer that never fires. An early timer still fails it. |
| `a_slow_clock_beside_a_dead_machine_…` | As strict about signatures, with 2 s in place of 300. **It does not post** while the machine is dead, for the same reason. |
| `a_space_that_cannot_keep_up_…` | As strict. Its loop, posts and demands are the same. The loop now runs in a direct `eval`, since compiled code had ended the overload. |

`a_link_that_stays_slow_commits` gives a write eleven seconds, where the gateway waits for five. So it passed at 850 ms each way, while three real nodes answered every post with 503.
With 750 ms, a35585d0 answered all 128 posts in about 3 s. At 5371aa9b, 60 of 72 got 503, though each ran once. Since 30228968, 10 do in the first 15 s, and then none. The links were delayed by proxies on loopback.

## Made strict again after stacks

| Test | Had become | Now |
|---|---|---|
| `the_room_for_compactions_is_enough_if_…` | Deleted, with the levels that it spoke of | `the_room_for_compactions_covers_each_job_…` holds every job of a compressed rewrite to the claim before it, and to the claim at a start. **It failed:** a job wrote 2.16 MB on a claim of 1.09. A stack whose largest run was one file found no place to be cut, and was merged whole, while the claim reckoned with a split. It is now cut by another run. A merge could also write a thousandth more than it read, so its claim has a sixteenth to spare. |
| `fill_three_quarters` | Any claim above zero after a restart, for a third of the disk | At least the largest file. A third of the disk was the size of a leveled compaction, and is what stacks were built to end. The test above has the exact bound. |
| `a_hurried_read_…` | New, but only of the engine, so nothing showed that a real lane hurries its reads | `a_post_whose_key_is_only_on_the_disk_…` drops a real node's files from the page cache, and demands that its lane finds them missing. Loads go through the same function, and `a_slow_engine_parks_the_run_…` shows what a lane then does. |

## Changed for one window, and for requests' options

A reader who had written none of them compared each with its original. None was changed to hide a failure.

| Test | Verdict |
|---|---|
| `a_time_passes_only_…` | **Weaker behind, as the mechanism is.** A stamp that is 500 to 900 ms early had to be dropped on a fast link, and now passes. The promise of a second holds, and the new edge is pinned to 50 ms on each side. Ahead it is stricter, through `an_entry_is_stored_no_sooner_…`. |
| `a_leader_whose_way_out_…` | It had stopped writing while the link's delay was within the window, since those writes now rightly commit. That also left out a leader that has writes under way as its link passes the bound. The first workload is back, and passes. Only releases of the first 1.2 s are not counted. |
| `an_outvoted_clock_is_followed_…` | As strict. It has the same seven errors and exact stamps, and the one that changed is nearer to the right time. |
| `a_link_that_is_known_to_be_slow_…`, replaced by two | Stricter about speed: the first write, and one after a quiet spell, must take one round trip at three delays. **Weaker about leeway**: a leader that was 600 ms behind had to be refused once its link was fast again, which is the loss in the first row. The successor refuses 950 ms. |
| `a_request_is_resent_…` | It had become weaker twice: it no longer compared the method, the timeout, the grant or the ticket, and no longer ran at version 5, which a cluster has until it is finalized. It again compares the whole job, but for the attempt's number and its trace, at both versions, and passes. Its neighbours run only at version 6. |

## Changed with the speed work of 0.7.0

A reader who had written none of them compared each with its original.

| Test | Verdict |
|---|---|
| `no_run_sees_half_a_release_…` | As strict about promises, but **its seeds changed.** A new message shifted its runs, and none of the 16 reached a mark that 8 of 96 do. It now runs 64, with every check on each, and the mark may come from any. |
| `new_partners_seldom_cost_a_read_…` | **Weaker about cost, as the mechanism is.** The list became [a filter](cheaper-reads.md#partners-in-a-filter), so up to 4 new partners may cost a read, where none could. No old one may be taken for new, as before. |
| `compaction_keeps_up_without_bursts`, replaced by `rocks/plan_tests.rs` | **Weaker in one figure:** 1.7 times the need, for 1.5. But it plays the real planner, from the first batch, and allows fewer waiting files. |
| `compaction_rests_…_until_it_is_urgent` | Its heir demands only that a late compaction rests less. That one which is behind does not rest is in `work_that_is_behind_…`. |
| `keys_beyond_the_budget_are_read` | It allows fewer reads, within a wider band. Its demands on answers are the same. |
| `a_compaction_that_meets_a_bad_sector_…`, the sandbox's trap out of bounds, `only_what_is_noted_again_…` | As strict, with other set-ups. |
| The checked engine's `census`, the ticker's test, the scheduler's excuse for confined followers | Stricter. |

## Made strict again in 0.7.0

| Test | Now |
|---|---|
| `a_racing_clock_beside_a_dead_machine_…` | It could pass with every cancel too late to be judged, and then allowed a timer that never fires. Each space now has a second timer that nobody cancels, which must fire, and not early. A cancel that was surely late must lose. Neither demand depends on how fast the machine is. |
| `a_link_that_stays_slow_commits` | The write must commit within the five seconds that a gateway waits. |

## Changed with the limits of 0.7.0

A reader who had written none of them compared each with its original.

| Test | Verdict |
|---|---|
| The checker of effects, and `sim --timers` | **Weaker about listings, and stricter about losses,** [as the mechanism is](cancels-in-doubt.md). A send may now be listed if its cancel is up to a second late by the stamps while a store's clock was wrong. A cancel that is late by its stamps may no longer count in silence. |
| `…takes_part_in_one_repair_at_a_time` (deleted), `…only_one_large_shard…`, `repairs_take_turns…` | **Weaker, as the mechanism is:** [busy stores now repair at full width](bugs/relief-harms-and-repairs-crawl.md). Five busy stores could have two repairs among them, and that demand is gone. A store may take four large shards, for one. A copy that it takes counts once towards its four, for twice. Set-ups of the last two are the same. They hide no failure: the old limit was a known issue, whose heir demands all copies back within two minutes. |
| `posts_wait_under_two_seconds_…`, once a known issue | Stricter about waits: 1.9 s in four chosen seeds, for 3 s in one. **Weaker twice.** It no longer demands that 5,000 posts were made. And it no longer expects a wait over 1.5 s, so no test marks that target, which is [still missed](bugs/calls-went-back-to-a-silent-leader.md) and still listed as a known issue. |
| `a_tick_that_many_spaces_share_…` | Stricter later on: 250 ms of waiting work, for 1 s, with 1,500 spaces, for 500, and a lone timer must be on time to 500 ms. **Weaker at the onset:** nothing is measured until 200 handlers have run, which is 2 s at the original's cost. The original counted from the first. Its symptom would still fail, but a first line of about 2 s would pass unseen. The case of ticks that are spread out is gone. |
| `large_sends_for_a_full_space_…`, `slow_loads_that_fill_the_memory_…` | Stricter. Each of 120 sends must arrive in one round trip, for one send in 1 s, at two versions and also beside 20 full spaces. They are sent in the jam's first 12 s, where the original's came just after. A program may wait 100 ms, for 3 s, in nine set-ups that include the original's. Each has dropped its easy control case. A harder case of slow loads is a new known issue. |
| `repeats_of_refused_posts_…`, now `new_posts_are_taken_again_…` | **Its workload changed:** the lane has a fifth of the pace, at the same loads, and repeats back off as the packages' do, for a fixed 40 a step. **The last repeat may come at 53 s, for 40,** but the room that new posts leave cannot clear the backlog before 50. Stricter otherwise: no new post is refused from 21 s on, for 22, with four numbers of spaces, and waits are bounded. The old workload is not played, so nothing here shows that it passes. |
| The simulator's audit of knocks | As strict for whole rows, and about each row's commit. **Weaker for knocks,** which are new and rightly differ from their rows: only the parcel is compared, and only if the whole row was seen before. Two knocks are not compared with each other. It hides no failure. |
| `a_node_with_more_memory_takes_more_watches` | **Weaker for small nodes, as the mechanism is.** One of 256 MiB had to take as many as one of 1 GiB. Now one of 512 MiB must take half as many, since the least bound fell from 512 to 160 MiB. The next test pins that. It hides no failure. |
| `only_so_many_runs_…` | It is new, and was changed for crowded machines. Stricter within 500 ms: exactly two runs grow, for fewer than six. **Weaker after that: it demands no bound at all,** and passes in silence. So on a slow machine it could hide a broken bound. |
| Five known issues of memory, now `scheduler/budget.rs` | Stricter for four: 20 MiB, for 24, and each must pass that without the budget. The test sets the new budget to 24 MiB. Runs that wait for a load are measured after 0.5 s, for 3 s, and finished runs of a single space are no longer tried. **Weaker for builds:** 20 MiB in one executor after 500 steps, for a peak of 16 MiB in all of them over 5,000. But the allocator now counts, and commits are stalled. A peak that has passed by then would not show. |
| The listings in `shard/room.rs` | Stricter. The first answer must show all 400 MB, where 100 to 399 were expected. The test's disk reports exactly a third of its rows' size, so this says nothing of the real engine's estimates. |
| `play` in `rocks/plan_tests.rs` | The same seeds, costs and limits, with **another model:** a job now goes no faster than its one or two threads. That is stricter about waiting files, and easier on the limit of 1.7 times the need, since it caps a burst. A heavier load has a new test. |
| The checker's `leave_open` | **Weaker, and by more than the manual asks.** It was changed when a seed failed. The manual already allowed a listed cancel after most clocks *went back*. The checker now allows one, however late, whenever two stores' clocks were wrong at once, in either direction and by any amount. So it could hide a needless listing there, and the change came with no test of that edge. A listed send that arrives is still flagged. |
