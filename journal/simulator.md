# Making the simulator find bugs

## The problem

The first simulator passed its first 200 seeds at once. Either the system was right or the simulator was
gentle, and reading it showed ways in which it was. Faults struck a random node at a random time, which seldom
is the leader, and almost never the millisecond after an acknowledgement. Every fault was healed before a disk
was damaged. No read or write ever failed, and no thread stood still on its own.

## What was added, and why

| Addition | Reason |
|---|---|
| Victims from the last feed | A feed names a busy space's leader and holder, at no cost. |
| Traps | A crash "just after a wave" cannot be timed from outside. The node freezes itself inside `send`, and the injector then decides what to do to it. |
| Marks, which traps also wait for | One list gives both the coverage report and the delicate moments. A new mark is aimed at with no change to the simulator. |
| Damage under other faults | The fault model only forbids two damaged disks at once. |
| An audit of messages | The clients' record shows a lost write only if somebody saw it. With feeds sent before their commit, the audit failed 33 of 100 seeds, and the other checks 6. |
| Outages that last | Every check of progress came after healing, so a cluster that merely waited for a node's return would have passed. |
| Short pages and small waves | The marks showed that 2,200 seeds had never paged through anything or overfilled a wave. Cutting replies short outside the store needs no setting in it, since the protocol leaves page sizes to the store. |

Reasoned about and not built: switches inside the cores that take a rare branch at random. They reach more,
but production would carry branches that only a test may take.

## Bugs that it found

The sharper faults failed 12 of their first 2,200 seeds, in three ways. None gave a wrong answer; each left
something stuck for good. With the changes below, that for 560 still in its first form, the same 2,200 passed.

| First seed | What happened | Change | Test |
|---|---|---|---|
| 600 | A handler thread stood still for over 3 s, so its executor asked for its leases to be moved. Stores remembered that until the process restarted, as a guard against late beats. With one executor, nothing ever ran again. | A drain outlasts its last beat by a second. | `an_executor_that_has_stopped_draining_gets_leases_again` |
| 560 | A copy pulled a snapshot from a follower, which kept its log meanwhile. The entries after it were to come from the leader, which did not. So it needed another snapshot, for as long as the load lasted. Keeping 32 flushes' worth was also too little for a slow transfer, since flushes count the whole process's writes. | The puller tells the source of its entries to keep them, and they are kept while they are smaller than the state. | `the_log_is_kept_for_a_snapshot_that_outlasts_many_flushes` |
| 370 | Two founders elected a leader before the third had recovered, and one of the two was then wiped. The group waited for an operator. | At first the fault model was narrowed instead, since the slow founder looked just like a second wiped disk. A review undid that: no founder now takes part until all have synced that they saw the group before its first election. | `a_slow_founder_is_not_taken_for_a_second_lost_disk` |

A wrong first fix for 560 had every probe of a recovering copy hold the log. An existing test of the log's
bound refused it: each plain restart then kept far more log than it needed.

## Bugs put in on purpose

Each was switched on alone, at commit a9c9a65, and run from seed 0. "Without the audit" repeats the run with
the audit of messages off.

| Bug | The change | Seeds it took | Failed | Shown as | Without the audit |
|---|---|---|---|---|---|
| No epoch check | `Shard::wave` judges a wave whatever `is_leased_at` says | 3 | 23 of 200 | The spaces never drain | |
| No read check | `Edit::admit` skips `conflicts` | 1 | 24 of 30 | `WrongRunRead` | |
| No target mark | `Edit::deliver` takes the mark to be one below the first row | 1 | 25 of 30 | `EffectDoubled`, `UnstableId` | |
| A placeholder on a miss | `View::read` answers "absent" in place of blocking | 1 | 30 of 30 | `WrongRunRead`, `WrongRead` | |
| Draining before commit | `cut_wave` of a single run delivers its first effect under the target's next number | 1 | 26 of 60 | Two effects have one id | 18; `PhantomEffect` |
| The same, from the store | `Shard::edit` sends the feed at once instead of holding it | 10 | 33 of 100 | A seq was given twice | 6; `WrongRelease` |
| Acknowledging before fsync | The driver reports each log batch as synced when it is written | 27 | 11 of 200 | A seq was given twice | 7; `EffectLost` and others |
| The same, followers only | `Appended` waits for the vote's sync instead of the entries' | 30 | 1 of 300 | A seq was given twice | The same seed; `EventLost` |
| Voting before recovery | `Group::open` activates a copy whose disk looks valid | 42 | 13 of 200 | A seq was given twice | 13; `CommitLost` in some, the first never heals |
| The same, half-way | Recovery goes on after one answer instead of all | 9 | 34 of 200 | A seq was given twice | 16 of 100; `EventLost` |

Two of these say something about the design.

**Followers that acknowledge early are nearly harmless.** A leader answers only once it has synced the entry
itself, and a restarted follower copies the best log before it votes. The write is lost only if the leader's
disk is damaged too, which is why one seed in 300 showed it.

**Without the epoch check, no seed doubled a run.** A former holder's wave must also carry the next number and
name events that are still pending, and the spaces got stuck before any did. Being stuck says little about the
cause, so the audit now refuses a verdict on a wave that the holder never sent. With that, at commit 7eda533,
the first seed shows the bug, and 17 of 40 do.

## Fuzzing

The targets use bolero, which makes each an ordinary test. They can then reach a private decoder and reuse
their crate's test cluster, and they are compiled and linted with everything else. A separate cargo-fuzz crate
was reasoned about and not built: it could do neither.

Each ran under libFuzzer and AddressSanitizer on one core of a busy machine. The counts are of the last run,
after any fix.

| Target | Seconds | Inputs | Found |
|---|---|---|---|
| `documents` | 181 | 2,087,845 | |
| `documents_from_pieces` | 121 | 248,421 | |
| `messages` | 181 | 2,404,769 | |
| `fuzz_frames` | 121 | 2,155,542 | |
| `envelopes` | 421 | 30,915 | |
| `requests` | 361 | 140,235 | JSON from a peer or a disk is not parsed on arrival, and quoting text that was not JSON panicked. It is now shown as an error. Checking it on arrival would have cost a parse of every document at every hop. |
| `control_messages` | 201 | 71,316 | A reported range of hashes that ran backwards overflowed in the planner. Such a range no longer decodes. |

The three targets with live cores are slow, and `envelopes` and `requests` were still finding new coverage late
in their runs. For those, `-E=-len_control=0` matters: after a minute and a half without it, libFuzzer's inputs
to `envelopes` were still six bytes long.

## Cost

A seed took about 0.4 s of one core in the dev profile. The only peak in the profile, about 7%, was the
in-memory engine scanning all its rows for each estimate of a shard's size; it now keeps sums. The rest is
flat: allocation and copying a third, the runtime's timers a tenth, the programs a tenth. With placement, the
audit and the final expiry, a seed takes about 0.6 s.

A later attempt to make a seed several times cheaper failed. In a release build, the stores' cores and engine are about a
third of the profile, the executors and their programs a quarter, and HTTP and the gateway a fifth. No function but the
allocator (7%) and copying (6%) is above 3%. These are seeds 0 to 79, all builds side by side on otherwise idle cores, once:

| Build | Seconds a seed |
|---|---|
| Before, in release without LTO | 0.41 |
| With requests and upgrades, a copy of the clock, one timer for each loop, and the gateway polled only when it is woken | 0.38 |
| The same with fat LTO, profile-guided optimisation and overflow checks | 0.31 |
| At 581105c, with one more kind of fault, without LTO | 0.43, and 0.36 in a later run on five threads |

The guided build was not kept: it needs a matching `llvm-profdata`, two builds of every dependency, and minutes on one core
after each change. Skipping idle ticks, or passing messages without encoding them, was reasoned about and not built, since
each would simulate less.

## The first 22,500 seeds of the long run

Seeds 100,000 to 104,999 ran at commit 2630744, and 105,000 to 122,499 at 1e3b61f. Eight failed, none with a
wrong answer or lost data. A seed replays only at its own commit.

| Seeds | What happened | State |
|---|---|---|
| 117504 | A follower agreed to go quiet and was wiped. The leader heard of the new start before it had itself gone quiet, so there was nothing to wake, and it then went quiet on the old consent. The empty copy counted as caught up, so the simulator wiped another. | Fixed: `a_disk_that_is_emptied_just_as_its_group_goes_quiet_is_refilled`. Its first two forms, with one group, passed without the fix: only another, busy group makes the new start known soon enough. |
| 121192 | A leader met a read error, and then wrote a key that its shard did not own and panicked. | It fits "Stop serving a shard whose split cannot be read", which was found by reading. Not replayed with that fix. |
| 104496 | The leader died while a follower lagged behind the new leader's oldest entry, in the upper half of a fresh split. That follower went into recovery, which waits for every voter, so two healthy copies served nothing until the dead one returned. | Fixed: [a copy that only lags](recovery.md#a-copy-that-only-lags) no longer waits. Scripted tests show it; the seed was not replayed. |
| 102678, 105212, 112401, 113775, 115937 | One space with a 16 KiB cache or 4 KiB waves handled 10 to 18 events a second, against 20 to 50 offered. It was still working off its backlog, or refusing the probe, after 120 s. | See below. |

Of seeds 122,500 to 124,999 at 0441ac2, one failed: 123824. Of seeds 200,000 to 204,999 at 9eca91c, two did: 200906
and 204834.

## Missed deadlines under overload

The guess was that those three were the stall of 104496, since each waited for an event while a store was out. It was
wrong: all three went on committing, in a space that was offered more than it could handle. Counting the messages
of 123824, 200906 and a later one, 2298, showed one waste in the system and two faults in the test.

**The executor kept one event of each page** while memory was short, so 123824 fetched 11 pages a second to run 19
events. It now keeps up to 16 KiB for a program and 128 KiB for a space, and fetches less far ahead:
`a_backlog_is_fetched_by_the_page_even_when_memory_is_short`. That was not the cause, as 2298 failed with 256 MiB.

**The probe of an outage hardly asked.** It was refused with 429 every time, while other clients' posts were taken.
A strained space took posts for about a second in every ten. The probe tried the nodes in turn with growing patience, so it
spent nearly all its time on the one that was out, and 45 to 89 of its attempts reached a leader in 120 s. It now
leaves that node out. Pausing the other clients was reasoned about and not built: it would hide a stall that only
lasts while there is load, like that of 560.

**Some backlogs cannot be drained in two minutes.** With the worst limits forced on every seed (4 KiB waves, 16 KiB of
memory, 50 requests a second, links of up to 40 ms, and syncs and reads of up to 100 ms), 2 of 200 seeds still failed.
Both committed five or six full waves a second throughout, and had about a thousand events waiting that each caused more.
Nor can every probe get in: in another such seed a space opened for a moment every 30 s, took about 140 posts from
hundreds of waiting clients, and the probe was not among them. So the rule below is for both waits. An outage lasts until
its probe has been handled, so a cluster that waits for the node's return fails under any deadline.

| Option | Verdict |
|---|---|
| Do not draw those limits together | Not built. It simulates less, just where the executor is under the most strain. |
| Each committed run buys time | Not built. A cluster that first works fast could then stand still for minutes and pass. |
| Renew the deadline at each new low of the backlog | Not built. Events cause events, so a backlog that is being worked off need not fall. |
| **Go past two minutes only if all but 30 s were steady work** | Chosen, and [since replaced](#a-stricter-rule-for-backlogs). What stands still fails when it did before. What it gives up: one space's stall can hide behind another's longer backlog. |

With these changes, 10,150 seeds passed over eight successive builds up to 8c246ab, and so did 620 with some or all of the worst
limits forced. None failed. At the earlier rate, about four would have.

## What requests found

With `ctx.request` in the workload, 5 of the first 2,500 seeds panicked a store (1215, 1220, 1394, 2075, 2454). The last
answer to a space's requests left it on the shard's agenda until the next tick. A split in between cleared the agendas
by what the departing headers said, and this header had no request left. The tick then edited a space that had gone,
took up its lease again, and wrote outside its range when it moved that. A split now removes the departing spaces from
every agenda outright. Reading that code showed two more bugs. All three tests were seen to fail without the fix.

| Bug | Test |
|---|---|
| The panic | `a_space_that_is_split_off_just_after_its_last_answer_is_left_alone` |
| Attempts in flight kept their room after their space had left, and 256 stopped the shard's requests | `attempts_that_leave_with_a_split_take_no_room_from_the_spaces_that_stay` |
| A retry that was timed by a fast wall clock waited for that time to come | `a_retry_does_not_wait_for_the_time_of_a_clock_that_was_wrong` |

The first form of the first test passed without the fix: the write only comes once the holder has ignored its nudges.

## A hundred thousand seeds

| Code | Seeds | Failed |
|---|---|---|
| `8235909` | 39,500, from 1,000,000 | 0 |
| `27ecefd` | 60,500, from 1,039,500 | 2 |
| `810e5b5`, with the fix below | 21,000, from 2,000,000 | 0 |

The first two simulated 874 hours, and reached 99 of 103 marks. On a full machine a seed took about 0.7 s of a core, and
link-time optimisation made it no faster. No seed then drew a limit on a space's size.

1,077,427 and 1,089,938 gave no wrong answer, but a copy installed one snapshot after another and never caught up. The log was kept
during a snapshot only while it was smaller than the shard, on the reasoning that a new snapshot is then less to send. But the new
one ends just as far behind, for as long as the load lasts.

The first direct test failed with the fix too, at any rate of writes. The simulated engine counted only one table in a shard's size,
where the real one counts all, so it had kept less log than a real store would. That made the seeds likelier, but the rule was wrong
anyway: with the size put right, the old rule still looped with a write every 40 ms or less. The log is now kept up to four times the size, and for as
long as a follower that needs it advances: `the_log_is_kept_for_a_snapshot_during_which_more_than_its_size_is_written`.
Beyond that factor the copy still waits for the load to fall. Slowing the shard's writers meanwhile would close that, and was not built.

## A stricter rule for backlogs

The rule above watched only the space with the longest backlog, and asked one run a second of it. So another space, another
program or an outbox could stand still for as long as that backlog lasted. The probe that left out the dead node also hid a real flaw:
an overloaded space could keep a slow client out for minutes.

| Option | Verdict |
|---|---|
| Two minutes again, and a faster drain (*reasoned*) | A space has one wave under way, the seed makes it 4 KiB, and a commit takes about 200 ms on its links and disks. Nothing in the system can change that. |
| Two minutes plus the backlog's time at a floor rate (*reasoned*) | A small backlog could then crawl for a little over two minutes, which the first rule refused. |
| **The larger of the two for each space, and only if no line has stood still for 10 s** | Chosen. |

**It is as strict for stalls, and not for slow work.** Until two minutes it is the first rule. A wait that passes later has had no program and no outbox stand
still for 10 s, and each space that took longer has worked off its own backlog at 4 a second or more. So all that it lets through beyond the
first rule is steady work on more than 480 items. Pauses of under 10 s within such work pass, as they always did in a shorter drain.
The floor is about the slowest rate seen, 10 runs a second, divided by the two runs to which an event leads.

A review found that this floor was granted to 44% of the seeds, also to those with full-size waves and caches, which have no such excuse,
and that the limit of 15 minutes had been lost. Only busy seeds with 4 KiB waves or a 16 KiB cache now get it, the limit is back, and the
summary names each seed that needed more than two minutes. The stalls below were planted before that narrowing, and the rule has
[since gained a least pace](#why-two-seeds-needed-more-than-two-minutes).

Stalls of 130 s were planted at the start of a drain of two strained spaces, with and without a backlog of about 3,980 events in the
first, and all three rules watched each run. Seeds 1 and 3 gave these verdicts. Seed 2 refused most of the backlog, and the rules agreed in it.

| Planted | Backlog | Two minutes | The rule above | This rule |
|---|---|---|---|---|
| Nothing | None | Passes | Passes | Passes |
| Nothing | Drained in 190 to 200 s | Fails | Passes | Passes |
| Each of the four below | None | Fails | Fails | Fails |
| The other space's loads fail | Yes | Fails | **Passes** | Fails at 120 s |
| Those of one room in the busy space fail | Yes | Fails | **Passes** | Fails at 120 s |
| The other space's deliveries are dropped | Yes | Fails | **Passes** | Fails at 120 s |
| The other space crawls, with loads of 4 s | Yes | Fails | **Passes** | Fails at 121 s |

An outbox first counted as moving when its length fell. That took two growing outboxes for stalled in 120 strained seeds, so the
queue's view now says how far each has been delivered. The planted outbox and the plain backlog were repeated with that, in seed 1.

**The probe is the first one again**: it tries every node, and must be accepted within two minutes whatever the backlog. Only its wait
behind accepted events falls under the rule. Before admission was made fair, 9 of 120 strained seeds failed it. Afterwards none did, of 153 over three builds.

## Secrets, full spaces and cycles

| Addition | Found |
|---|---|
| A secret that clients replace and the server echoes, and an audit of every message for it | **A leak**, in 12 of the first 40 seeds. An answer was redacted with the secrets as stored when it arrived, so one that had been replaced meanwhile reached the program. The first fix, to keep them with the attempt, [was not enough](store.md#secrets-in-answers). |
| Stores that restart with a small limit on a space's size | Nothing in the system. A retried trigger loses its place, so the checker matches those out of order. |
| Two derived values that form a cycle while two cells are present | Nothing. |
| Spells in which every repeatable call comes again later, and an engine that is full while its disk is slow | Nothing. |

Filling a space with ballast under a fixed limit was reasoned about and not built: receipts are never deleted, so the limit would have to be
megabytes, and every snapshot would carry them.

The last 600 seeds before these were put to a long run reached 105 of 108 marks. Two of the others were reached by no run since the additions: a
follower that has less than it acknowledged, and a snapshot that waits for a split.

## Speed again

| Tried | Result |
|---|---|
| The nodes' allocator, which prefetches the next free block | Allocating fell from 8.6% of the profile to 3.3%. |
| glibc, jemalloc with and without huge pages, or no purging | 40 seeds side by side, once: 18.6 to 20.0 s, against 18.1 s. A second run of the plain build beside them took 29.8 s, which shows the noise. |
| No backtrace for each refused connection | Under 1% of the profile, but it takes a lock that all threads share. |
| 16 threads, against 16 processes with 30 seeds each | 0.73 and 0.80 s of CPU a seed, and 27 and 33 s for 480 seeds, beside a load of about 60. |

We guessed that setting up, compiling and checking would be worth saving. Programs are compiled once in a process, the checker is 0.8% of the profile, and
setting up does not show in it. The largest part that is not production code is the engine in memory, about a tenth, mostly in copying nodes for snapshots.
Versioned rows in a plain map were reasoned about and not built.

## A damaged row that is found during an outage

Seed 10,004,224 failed at `dcb30f3`, with no wrong answer seen. Rows of one store had been made unreadable, and nobody had read them yet when
the disk of their shard's leader stuck for good. A read then found them, and 80 ms later that leader, which did not yet know of its disk, demoted the
damaged copy. That left two voters, one of them stuck, and the shard had no leader for the rest of the outage. Meanwhile calls passed
between two of its stores about 5,000 times a second.

Two of the three copies were faulty, but the shard could have gone on, since the damaged one's log was sound. The same would follow if the
other follower had just died. There were two ways out:

| Option | |
|---|---|
| Begin an outage with no unread damage | It makes the test weaker, and leaves the stall. Not built. |
| **A roll call before the demotion** | The leader proposes an empty entry when it hears of damage, and demotes only once a quorum of the other voters has synced it. A repair starts one beat later. |

A voter that fails during the repair itself still stops the shard until it returns. The test is
`a_damaged_copy_keeps_its_vote_when_another_voter_has_just_failed`.

The storm of calls was a second bug. One copy named the former leader and the other named none, in the same term, and each change from none to
some counted as an election, which sends all waiting calls at once. Now a term's leader is news only once
(`copies_that_disagree_on_a_former_leader_do_not_hurry_the_retries`).

## The second hundred thousand

Seeds 10,000,000 to 10,099,999 ran at `089441a` in 59 minutes, on 28 threads of a shared machine: 897 simulated hours, with no wrong answer. One failed.
Two others, 10,052,776 and 10,092,444, needed the longer time for a backlog, so the rest met the plain two minutes. One mark was never reached: a follower that has less than it acknowledged.

In seed 10,086,810 a leader had proposed a copy's demotion, which took 1.2 s to commit. Its status meanwhile showed three sound voters, so an outage began, just as only
two were left. An operator who waits for that status would be misled in the same way. A copy now counts as unsound from the proposal on
(`a_copy_whose_demotion_is_under_way_is_not_reported_as_sound`). The hundred thousand have not run again since.

## Why two seeds needed more than two minutes

Both had one space, links of up to 40 ms and reads of up to 100 ms. Hundreds of clients came back at once after a fault and left
about 900 events, which led to about 2,000 runs. We had guessed that tiny waves held them back. Counting their messages showed that it was loads:
each run waited for about four, at 90 ms each, and only six programs run side by side. That gives 13 or 14 runs a second, and drains of 135 and 143 s.

| Seen in the messages | Verdict |
|---|---|
| 10092444 fetched a page of 350 events for each one that it ran, in some programs. Events far down a line had taken the line's room. | **A bug**, also with default settings: on real nodes, 20,000 queued events drained in 2 to 4 s, and with 4,000 more posts meanwhile in 28 to 30 s. Fixed. |
| With that fixed, a program stood still for 10 s. A load that had failed was due again after 20 ms and left after 5.9 s, since new loads took all room. | **A bug.** Fixed. |
| In 10052776 the queued events pushed every document out of a cache of 256 KiB. | Holding them to a quarter of it gave 110 s, and little in 60 strained seeds. Not kept. |

The work still does not always fit into two minutes, so the first rule is wrong for such seeds.

| Option | Verdict |
|---|---|
| Two minutes for all | About one seed in 20,000 would fail while it works as fast as its delays allow. |
| More time only with the slowest links and reads, at 10 runs a second | Built, and too narrow: 5004144 and 5005030 had slow syncs and tiny waves instead, and failed at a steady 16 and 22 runs a second. |
| **All former conditions, and a run for each round trip of the seed's own delays** | Chosen. The limit falls from 15 minutes to five. |

The former floor let a backlog of 481 crawl at 4 items a second on the fastest links. Now a wait passes two minutes only if its space has
committed at least 1,200 runs in them, and 6,000 where the pace is 20 ms. Any other wait is judged as by the first rule. **What is
still looser:** the pace is fitted to what the system does today, and long drains took 45 to 90% of it for a run. So in those few waits a slowdown within that margin passes.

Of 40,000 seeds from 40,000,000, the 1,612 that are busy, held back and slow were run. None failed, and two needed more time, the longer one 185 s.

Two of 150 strained seeds failed meanwhile because the probe of an outage was not accepted in two minutes.

| Seed | Cause | Change |
|---|---|---|
| 2 | All clients shared one counter of nodes, so the probe drew the paused node repeatedly and was away for 35 s. A refused request keeps its standing for only 30. | The test was wrong. A request now tries the nodes in order, the one that is out included. |
| 111 | The space had 680 events when the outage began, and let nobody in while it worked them off. | None. That is right, but the rule stays strict, so such a seed can fail again. None of the next 400 did. |

**The harness wastes no time worth saving.** 800 seeds took 19.5 s on 16 idle cores, 0.37 s of CPU each, and 25.2 s as 16 processes. No function but copying (5%) is above 3%.

## A call that only tried a dead node

Calls were changed to keep away from a node whose link is down, except for one scout in 50 ms. A call that had waited long backed off for more than that, so when it was alone,
each of its attempts was the scout. The change's own tests posted every millisecond. Reading found it, and then 13 of about 5,450 seeds from 5,000,000 failed during an outage.
A call now never scouts twice in a row (`a_lone_call_that_has_waited_long_still_reaches_the_new_leader`), and none of the first 5,400 of those seeds fails that way.

## The third hundred thousand

A run at `1e4e228` was stopped after 43,443 seeds, because seed 20,032,185 had failed: [a learner's fetching was outrun](repair-under-load.md#reading-the-log-on-the-stores-thread)
(`a_learner_follows_a_moving_log_only_while_it_gains`). Seeds 30,000,000 to 30,099,999 then ran at `e859adc`: 898 simulated hours, with no wrong answer and no lost write.
Two failed, each with a shard that stopped and would have needed the operator. Both bugs were older than the changes of those days.

| Seed | What happened | Now |
|---|---|---|
| 30,088,567 | A copy that had missed a split got the parent's snapshot and the child's in one batch. The child learnt too late that it had only missed its birth, and so counted as emptied. One disk that really was emptied then looked like a lost majority. | The child is told at once. |
| 30,057,466 | A store was added to a shard, presumably by a delayed order, just as the controller retired it. The map then named it, so it became a voter and left. One crash later, two of four voters remained, and the restarted one waited for the retired one's answer. | The map leaves retired nodes out, and a learner is promoted only if the map names it. |

At `787d4aa`, which has both fixes, these two and 20,000 seeds from 40,000,000 pass. Five minutes of real faults there, with seed 4017847376, broke no promise in 44 rounds and 65,420 runs.
Only those two seeds test the fixes. A direct test of the first was tried in three forms, passed without the fix each time, and was not kept.

One process of 32 threads used only 22 cores and ran 23 seeds a second, probably waiting to map the sandboxes' memory. Five processes of seven ran 41.

## The seeds of 0.2.0

At `76e821c`, in both layouts. **Not all passed.** None broke a promise about data; each failure is a wait that did not end in time.

| Seeds | Run | Failed | How |
|---|---|---|---|
| From 2000000 | 69,755 | 13 | Twelve were looked at, and each had restored all stores from snapshots. In eleven, a group then waited for ever, and in 2051261 a space's events did. |
| From 2110500, strained | 1,500 | 7 | Under an outage or a large backlog, a program's events stood still for 10 s, or drained too slowly. |

The others of the first row are 2000089, 2002182, 2011798, 2017401, 2030069, 2041929, 2048064, 2050000, 2050829, 2054419, 2055948 and 2061335. Four of them
log that every copy is older than the map, which takes `cluster recover`. In 2050000 a disk was wiped 1.3 s after the restore, before its
groups had recovered, which may lie outside the fault model. The strained ones are 2110881, 2111333, 2111390, 2111432, 2111710, 2111763 and 2111843.
No cause has been confirmed.
