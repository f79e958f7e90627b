# A cancel is never guessed

This describes 0.4.0 and 0.5.0. [Never store a doubt](never-store-a-doubt.md) has since replaced stored doubts and open cancels.

## The problem

Two tests of known issues showed a late cancel that counted.

- With one wrong clock and one dead store of three, the doubt lasts. The wave waited for 3 to 10 s, and then the doubt counted for the cancel.
- If all clocks that checked an event had missed one suspend, its stamp stood although the next comparison showed the suspend.

And a space got [referees](clock-referees.md) if its source had the word `delayMs`.

## The rule

A cancel is in time, late or open, by the bounds of both stamps and by a monotonic clock that saw both (`store/src/rules/effects/cancels.rs`).

| For an open one | Verdict |
|---|---|
| The wave waits without a limit | The whole space stands still, and a restart of the leader still loses the answer. |
| Refuse events while a doubt spans a timer's date | Nothing is ever open. But one wrong clock and one dead store then stop each space with such a timer. |
| **Only the timer waits** | A handler cannot see whether its cancel counted, so its run can commit. |

The timer becomes a held one that never falls due. So the chore that dates timers also settles it, and counts, backups, an operator's cancel and a program's removal
needed no change. Among five machines or more, a cancel that seems in time is open until the next comparison. That costs two more rows written and deleted, and no client waits for it.

## What no rule can settle

**A stamp from a doubt can lose its clock.** Machine A shows 12:00, B shows 13:00, and C is dead. A accepts a cancel for a timer that is due at 12:30. Both reboot, and then all show 13:01.
Either A was behind and they were off for a minute, or B was ahead and they were off for an hour. Disks, clocks and messages are the same, and the cancel is late only in the first run.

**A comparison cannot place a suspend.** A leader accepts a cancel, and its next comparison shows that it and its referees are an hour behind.
They missed the suspend either just before the event or just after it, and nothing that they have seen differs.

In both cases the leader knows that it cannot know. So it lists the send as a failure, which a retry sends. To wait for ever would be a cancel that counts, unseen.
A mere change of leader in a doubt is treated like the reboot, although the old process could still be asked. That was not built.

**The limit of the fault model.** In one run, all clocks that check a cancel have missed an hour's suspend. It is acknowledged, those machines die before the next comparison,
and they come back with right clocks. In the other, the cancel is acknowledged just before the suspend, and the same machines die and come back. No other machine has heard of it in either.
The second run is a plain outage, in which the cancel must count. So it counts in the first, unless each outage is to leave its last second's cancels to an operator.
Only half of all clocks, read for each event, would rule that out, and then no post could go on while most machines are down.

| For a stamp whose leader was lost before its comparison | Verdict |
|---|---|
| It may be as late as the next leader's first comparison | Built and run. It closes the gap among five machines or more. But 19 of 120 ordinary seeds failed, and all ten that were looked at had left cancels to an operator, up to 16 in a run. Plain crashes would pay each time for a fault that takes five wrong clocks. |
| Its entry waits for half of all clocks | Above ten machines their readings are relayed, so the whole shard's commits would take seconds. Polling them [failed](bugs/a-missed-suspend-is-believed-for-a-moment.md). |
| The first, but only if the next leader has seen a clock differ or jump since | Built, and undone. In `a_cluster_grows_to_twelve_stores_…`, plain kills under right clocks then left two cancels to an operator. One wrong clock or a noticed suspend would have done so too. |
| **The first, but only if it has seen two machines' clocks fall behind since** | [Built](bugs/a-lost-leader-hid-a-missed-suspend.md). |

The tests are `a_cancel_that_referees_agreed_with_is_not_guessed_…` and `a_cancel_that_referees_agreed_with_counts_after_…`.

## Why referees stay

We hoped that the rule would replace them, and their second round trip. `node journal/clocks-model.mjs` says no. With "two clocks, cover and suspicion", a stamp is open once any clock has been seen to differ.
Two wrong clocks then still give: suspend, stamp, the follower agrees and syncs, the leader is lost, and both restart with right clocks. In one round trip a follower syncs before it can hear
a third clock, so that is the limit above with two clocks, which five machines must survive. And short of that, each cancel that referees judge rightly would go to an operator.

| Which events have referees | Verdict |
|---|---|
| All | No flag at all, but two round trips for each post among five machines or more. |
| Those of a space whose source has `delayMs` | A guess. Its programs may never use a key. |
| Those after a space's first timer with a key. An earlier one is open if its leader is lost | A plain crash could leave a timer to an operator. |
| **The same, but open only if a clock has also differed** | Chosen. The run that sets the first such timer has referees, so only an event that outlives its leader is concerned. |

A next leader needs the vote of one of the two copies that agreed, so it hears a wrong clock unless those have been set right. For such an event the limit is thus two clocks, where the word made it five.

## The checker

| Allowance for wrong clocks | Now |
|---|---|
| A cancel may be as late as clocks were apart | Gone. It must have been in time by its stamp or in truth, or be listed as a failure. A listing is a violation unless clocks were apart. |
| A delay may have passed in true time | Stays. A held timer goes by a monotonic clock, and stamps by a wall clock that may be set back. |
| A reading that no clock has shown is placed by one that jumped just before | Stays. In a doubt a node stamps by the time on which clocks last agreed. |

In 288 seeds of the simulator's missed suspend, no cancel was misjudged. Three of the four with 14 machines, a late cancel and a crash left it to an operator,
which turned out to be [a needless election](bugs/a-write-as-its-group-went-quiet-caused-an-election.md).

All three rules guessed a stamp's true time from the clocks that could have shown it. That went wrong in [one seed](#a-false-alarm-of-the-checker), and after a patch in
[another](bugs/a-woken-leader-stamped-by-a-refuted-time.md): a stale stamp is also what right clocks showed earlier, so no guess can place it. Now a store shows each seq to a
witness that only the simulator sets, and the checker looks the true time up.

| With true times | Before |
|---|---|
| A cancel that seems late must have been in time | If any clock could have shown it in time |
| A delay must have passed to the millisecond, in truth or by some clock | 250 ms less |
| A clock that has been set right excuses only an event that was stamped by it within 5 s | Any reading that no other clock had shown |
| A listing needs clocks over a second apart. The cancel must be as near its due time as the two stamps can be off: each by that distance, 3 s of a slow answer, and its wait for its run | Any distance, and any cancel |

## Wrong guesses

Seed 279 of 400 with wrong clocks failed twice over. A space's first events waited 15 s through several leaders, and then all clocks jumped.

- A stamp that had become open lost its monotonic reading, so a cancel that was surely late went to an operator. The reading is now kept, and proves "late" but never "in time".
- The checker looked for wrong clocks only up to the cancel. A store cannot place a suspend, so it now looks up to the listing.

The checker also wanted a listed cancel to be no further from its due time than clocks were apart, and seed 7149 was 3 s further. That bound was wrong: each of two stamps
can be off by as much, and one without referees by a whole outage too.

## A false alarm of the checker

Seed 52,100,032 with `--wrong-clocks` reported an ignored cancel at `ee0b55ac`. Its trace shows a right answer: the timer's event came at 19,848 ms, the timer of 198 ms fired at 20,049,
and the cancel came at 20,314. All three clocks had been wrong, and the leader still went by a reading of the middle one, which had been 928 ms ahead until 17,192. So the
stamps were 20,776 and 20,314. The checker took the first for a right clock's, although that puts it after an event with a later seq. It now tries remembered clocks in that case
alone, for both stamps, and demands the whole delay in true time from every placement that keeps their order. A first version moved only the first stamp, and a review
showed that it would have excused early timers.
