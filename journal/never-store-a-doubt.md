# Never store a doubt

## The problem

Up to 0.5.0 a leader accepted events whatever its clocks said, and stored with each how far off its time might be. Three later steps tried to repair that.
The store read the stamp again by a monotonic clock, the executor matched it with disputes that it had seen, and a cancel stayed [open](open-cancels.md) until a comparison settled it.
Each fix added a case, and five known issues were left in those steps. In seed 181000261 of `sim --timers`, both stamps were right to the millisecond.
The first carried a doubt of 2,155 ms, and the repair made a late cancel count. A plain comparison would have been right.

## The rule

1. A node knows the time if a proof is at most 400 ms wide, if most clocks back its time to 400 ms, or if none has contradicted it since. A jump of its own clock by over 400 ms ends that.
2. Without a time, a leader accepts no event, fires nothing and starts no schedule. Its other entries claim no time, so plain writes go on.
3. No copy stores an entry that claims a time until a witness agrees. The time may be 900 ms behind the witness's, and 100 ms ahead. At first that was 500 ms both ways: see [one window for all links](#one-window-for-all-links).
4. Stamps are final. `Date.now()` is the stamp. A cancel counts if it precedes the timer's marker, and its stamp is not after the timer's stamp plus its delay.

With one wrong clock, the leader or its witness is right. The node's limit is below the witness's, so two clocks that drift apart make a leader refuse before they make it step down.
No message or row changed its layout, so none of this waits for `finalize`.

A random model, run earlier against a35585d0's design, compared the variants. It has jumps, drift of a tenth, missed suspends, restarts, elections, loss and delay.

| Variant | Runs with a timer over a second early |
|---|---|
| The rule | 0 of 9,000 |
| An agreed time, but no witness | 50 of 300 |
| A witness, but no comparison | 0 of 300 |
| Stamps in doubt, unrepaired | 50 of 300 |
| The leader stores before the witness | 11 of 300 |
| The leader judges an echo by its arrival, as 0.5.0 did | 6 of 300 |
| The witness checks one side | 9 of 4,000 |
| The rule, where two of five clocks miss the same suspends | 114 of 300 |

The third line matters most for a calm cluster. Safety comes from the witness, so the comparison may be generous: a slow answer backs any time that it does not contradict.
What was built differs from the model in the three sections below, and was checked by the simulator and not by the model.

## A late follower

A late append looks like a leader whose clock is behind.

| Option | Verdict |
|---|---|
| The leader judges the echo by its arrival | 0.5.0. One echo that is held back hides a suspend as long. |
| Only the follower judges, the leader repeats the check in empty appends, and steps down after 2 s | The model's. A starved follower then changes leaders, a link that stays slower than 500 ms commits nothing, and referees have no appends to judge. |
| **The leader asks again at each beat, and judges by the time at which the question left** | Built. It is as strict as the follower's own check, and serves referees too. |

A store echoes any index, so the question carries its own time there, and 0.5.0's stores answer it. An answer has three outcomes.
It agrees with the question's time, and the entry is stored. Or no time between question and arrival explains it, and the leader steps down after an election timeout. Or it is merely late, which counts for nothing.
A starved follower with a right clock gives only the first and the last.

**Slow links** gave only the last, for ever. This is how they were first served. No witness can both pass them and see every suspend. Take a right leader whose appends need 1.2 s and whose answers need none,
and one that has missed 1.2 s, whose appends need none and whose answers need 1.2 s. Every reading on both machines is the same. So a late answer is taken at its word, but only at a beat,
only for an entry that has been asked about for a whole such round trip, and never after an answer that contradicted it. Answers that were held back and come all at once end with a recent one, which decides.
On such a link every commit then took three round trips where 0.5.0 took one. At 750 ms each way, that outlasted the gateway's 5 s: 60 of 72 posts to three real nodes got 503.
So a leader that has taken a follower at its word now asks it at every beat. While the answers keep coming, and each takes over 500 ms, its appends name a time that is later by the round trip's excess,
400 ms at most. The follower then stores them by itself, within the same 900 ms. One prompt answer, one contradiction or 500 ms without an answer ends that.
The price is a link that turns fast just as its leader misses a suspend of 500 to 900 ms: until the next answer arrives, a stamp can be that early, as on the slow link. Entries that need referees still take the three round trips.
On the same nodes a post at 750 ms now takes 3.0 s, as in 0.5.0. Ten got 503 in the first 15 s, while the leaders learned, and none of 64 in the next. At 850 ms it was 26 and one, and at 600 none.

At first any such answer passed, so a way back of 1.6 s hid a suspend of 2 s. Now the witness's clock may be at most 900 ms past the question's time, which keeps the stamp within its second.

| For a way out that is slower still | Verdict |
|---|---|
| Stamp later by the link's apparent delay | Right in both runs, but the first entry is stamped before the delay is known, and may hold a run that has read its stamp. It needs one of the rows below anyway, and a wait when the delay shrinks again. |
| Step down at once | A queue that is full for a second would cost an election. |
| **Wait, and step down after 4.5 s if the way back is fast enough** | Built. A queue drains while nothing commits. On a link that is slow one way, the follower's way out is the fast one, so it commits as leader. If the leader has missed a suspend, the follower has the right clock. |

A link that takes over 900 ms both ways now commits no event. No new leader could ever serve over one, since it steps down when no quorum answers within 1.8 s.
The node's own comparison stands in for referees only if its answers are as prompt, since it could hide the same suspend.

## One window for all links

A review found four faults in the above. Each got a test in `replica/tests/simulation/clocks.rs` that failed first.

| Fault | Cause | Now |
|---|---|---|
| A stamp that was 2 s ahead was stored, if a right one followed within 900 ms | Claims were folded to their least origin, within an entry and across waiting ones. That dated from when only a clock that is behind was feared. | A claim keeps both ends. A follower checks by itself only if they are within 50 ms, and the leader judges both. |
| After each quiet spell, a slow link needed three round trips again | The leeway lapsed after 500 ms without an answer, and a quiet shard asks nothing. | Every append has the whole leeway. |
| A timer could be 1.4 s early | It was set 900 ms behind and fired 500 ms ahead. | No entry is stored over 100 ms before its time. |
| An entry with too few referees blocked plain writes for good | The leader stepped down only if the cluster's time refuted it, and an unknown time refutes nothing. | It steps down after 4.5 s, whatever the reason. |

A timer's error is the sum of two bounds, and slow links need 900 ms for one of them. So the other had to shrink.

| To keep the second | Verdict |
|---|---|
| Fire every timer 400 ms late | Everybody pays for a case that needs a wrong clock and a slow link. |
| Mark the stamps that were slowly witnessed | That stores a doubt, and the mark comes after the entry. |
| A second bound in the append, for entries that fire | A new message, so it waits for `finalize`, and the leeway stays. |
| **Move the window: from 900 ms behind to 100 ms ahead, always** | Built. An append names the window's middle, so 0.5.0's followers check it too. |

Learning which links are slow is deleted, with its cap and its questions at every beat. A link of up to 875 ms each way commits in one round trip from its first entry.
The price is that a missed suspend of 500 to 900 ms now passes on a fast link too. The stamp is then still within its second.

A time that is 100 to 500 ms ahead is waited out, and costs no leadership. That wait would hit every commit while two clocks of three are left and differ by 300 ms.
So where clocks differ and none is outvoted, all nodes stamp by the slowest one that backs their time. Each still witnesses by its own: a right witness that followed a slow clock would let that one be 1.3 s behind.

A node's own comparison stands in for referees only if its latest possible time is within the same 900 ms. Before, its two slacks added up to 1.5 s.

Links that take over 900 ms both ways still commit no event, where 0.5.0's leader went on if it had been elected before they slowed. The two runs above that read the same prove that it cannot be otherwise, unless stamps are made later by the link's delay.
A node could take that delay only from slow answers, and an overload gives those too. Its stamps would then be ahead, and prompt witnesses would depose it.

## Two wrong clocks of five

We hoped to delete held timers. [The older model](clocks.md#what-the-model-shows) shows why one round trip cannot: a follower syncs before it can hear a third clock.

| For timers among five machines or more | Verdict |
|---|---|
| Date them at once by the stamp | Two clocks that miss a suspend fire them early by it. |
| Referees for each entry that sets a timer | Entries are batches, so every event of a busy shard would wait a second round trip. An event that commits before its run is not covered anyway. |
| Referees for every event of code that has the word `delayMs` | The same cost for spaces that pay none today, and a guess. |
| **Hold the timer until half of all clocks have been read** | Kept. It costs events nothing, and stores no doubt: the stamp stands, and only the firing waits. |

The hour after most clocks go back needs the same stopwatch. Dating those timers by the time that was left would make them days late after a fast clock is set right, and a node's memory alone would not outlast a restart.
The stopwatch now advances by the lesser of the monotonic clock and the node's time. That replaced the comparison of paces between machines. Across a step back of the node's time, only the monotonic clock counts.

Cancels go by stamps, so they need referees, as before. Referees used to be waived after 3 s, since an open cancel could be settled later. Now they never are.
The node's own comparison stands in for those that it does not reach, once it has read half of all clocks after the entry. While over half are silent, such a space refuses events.
That is the price of deleting open cancels: two machines that are left of five may have missed one suspend together.

## A space's first timer with a key

Nobody knows at an event's acceptance what its handler will do. If the event had no referees and the next leader finds it an hour old, either that hour was an outage, or its two witnesses had missed it.
A cancel that comes then is late in the first run, and in time in the second.

| Option | Verdict |
|---|---|
| The stamp stands, unless two clocks have since been seen to fall behind | The first version. It was wrong if those two fell behind just after the event, or were set right unseen. |
| Referees for every event | Exact, but every commit among five machines would take a second round trip, and no event would be accepted while half of them are silent. |
| List each such cancel for an operator | Never wrong, but a plain crash would leave a failure. |
| **Referees from the deploy of code that has the words `delayMs` and `key`, and the listing for all other code** | Built. The words were once rejected as a guess. Now a wrong guess costs a round trip or a listing, and never an answer. The tracking of clocks that fall behind is gone. |

## Cancels after most clocks went back

A timer's start was moved forward by the whole step, in case the clocks returned. So a late cancel counted until the timer fired. Now its deadline keeps both times, and the node notes when most clocks return to the very time that they left.

| What the leader knows at the cancel's run | The start is |
|---|---|
| The clocks have returned | The stamp, plus the step if the cancel was accepted after the return |
| They are still back | The stamp |
| It has restarted, but less than the step lies between the two stamps | The stamp |
| None of these | Unknown: the gap is an outage, or the reboot has set the clocks right. A cancel that only one of the two makes late is listed. |

Judging by the timer's stopwatch was the first idea. But it stands still through an outage, and no event records its reading.
A sleep that is as long as the step, to a second, looks like the return. That is the second row of [what clocks cannot tell](what-clocks-cannot-tell.md), and most clocks were wrong in both runs.

These two are the only doubts that are still stored, and only in a timer's deadline.

## What earlier releases stored

`cancels.rs` compares two stamps with their doubts. A cancel that they leave open is listed as a failure when its timer falls due. A timer that 0.5.0 set aside gets today's date, and the same comparison.
A disputed event's timers count from its run. A handler that reads its time fails, and a retry gives it a new stamp. 0.5.0's guess at that time was two of the known issues.

## What it costs

Three machines with one dead and one wrong clock refuse events, which they used to take. So do a minority that has rebooted, and the spaces with referees above.

## What was run

| Run | Result |
|---|---|
| `sim --timers`, with a new judge of `Date.now()` and no cancel left to an operator | 6,700 seeds pass, and 181000261. The last 3,700 ran after the two fixes below. |
| `sim --one-wrong-clock`, `--wrong-clocks`, and ordinary seeds | 150, 150 and 300 pass |
| Three processes, one dead, and the follower frozen for 630 of every 670 ms | No refusal and no change of leader in 20 s. The median post took 607 ms, and 611 with 0.5.0. |
| The same among five, in spaces with referees | None either. The median was 9 ms, and 11 with 0.5.0. |
| 0.5.0 stores open cancels, held timers and disputed events in 12 spaces, and this release takes over | No timer was early. Each undecidable cancel and each handler that read a disputed time was listed. |
| With the three wrong answers ended: `sim --timers` | 3,000 new seeds pass. So do 100 each of `--wrong-clocks`, `--one-wrong-clock` and ordinary seeds. |
| The same under [the recorder](checking-0-6.md), with all faults, cuts and wrong clocks, 16 seeds of 100 s | 13 passed. In 54104 a paused leader's warning spoke of a rollback, and is reworded. In 54115 the recorder took a retryable 413 that came before the success for a changed answer. In 54114, [points stayed dated ahead](bugs/points-stay-dated-ahead.md). |
| With one window for all links | 1,150 seeds of `sim --timers` pass, 60 each of `--wrong-clocks` and `--one-wrong-clock`, and 40 ordinary ones. |

The files on time had 3,141 lines without their tests at a35585d0, and now have 2,719, of which 157 serve only until `finalize`. That is less than the 900 that we had hoped to delete, since referees and held timers stay.

## Wrong guesses

A time stayed known while all clocks that were heard backed it. But when the three right clocks of five fell silent, the guess moved to the two wrong ones, which backed that too.
No seed found it, and an older test of the comparison did. They must now back the time that the node had before.

A leader that was 600 ms ahead passed, since a follower echoes a kept entry again at each beat, and the stamp had come by then. Only the answer to a repeated question now clears a contradiction.

## Beside the last release

A second reader found that the wider window was used before `finalize` too. The leader sends its followers the middle of the window, and a follower of a35585d0 allows 600 ms beyond what it is sent. So a stamp could be 1,025 ms early,
and an old leader could fire its timer a further 400 ms early. Until version 6, the window is therefore that release's: 600 ms behind and 400 ahead. Links with a round trip over 1.2 s commit no event until then.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Architecture: time**

Timers and tokens do need [the time](../docs/time.md). Each second, a node asks a few stores what their clocks show and what they have heard of others'. Any half of the machines includes a right clock, so their readings give an earliest and a latest possible time. Tokens are judged by both.

No doubt about the time is ever stored. A leader that knows the time stamps each event with it, and one that does not refuses events. A machine cannot see that its clocks have missed a suspend, so no copy stores a log entry until a **witness** on another machine has agreed with its time. That may be 900 ms behind the witness's, since a slow link looks the same, and 100 ms ahead. That is a follower, within the commit's own round trip. If the follower gets the entry late, the leader asks it again, and steps down only for a clock that no delay explains, or if its own messages steadily take over 900 ms. Stamps are then final, and timers and cancels go by stamps and the order of the log.

Among five machines or more, two clocks may be wrong. There a new timer is **held** on its leader's monotonic clock until half of all clocks have been read, and only then gets its date. In a space whose code may set a timer with a key, events also wait a further round trip for **referees**, which are up to four other machines. [The journal](never-store-a-doubt.md) has the rest.
