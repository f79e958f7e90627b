# Referees for an event's time

This describes 0.4.0 and 0.5.0. [Never store a doubt](never-store-a-doubt.md) has since replaced stored doubts and open cancels.

## The problem

A review by a model ran the same faults on 0.3.0 and on [the design without a poll](clocks.md), with five real processes and a shim that shifts their wall and monotonic clocks.

| Fault | 0.3.0 | Without the poll | Now |
|---|---|---|---|
| Leader and follower miss a suspend of 20 s, executors apart. A timer is set as they wake, and cancelled in time | cancelled | ignored in one of two runs | cancelled |
| The same, with a cancel that is 14 s late | counted | counted in one of two runs | too late |
| Three machines wake from a suspend with right clocks, the leader 0.8 s early. A cancel is 50 minutes late | counted | counted | too late |
| Two clocks jump ahead, and the three other machines die. A cancel is in time | cancelled | ignored | cancelled |
| That, and the two restart | 503 | ignored | 503 |
| That, with the two clocks behind and a late cancel | 503 | counted | 503 |
| Right clocks. An event waits in a backlog, and its leader is killed. Its timer is late by | 7 ms | 12.5 s | 11 ms |

## The first row

The event was stored on two wrong clocks' word. The third copy then refused the run's entry, so the leader stepped down, and with it went the only monotonic clock that could have corrected the stamp.

| Option | Verdict |
|---|---|
| Have the run wait until its event is covered | A crash before the cover leaves the same stamp. A next leader cannot tell a missed suspend from an outage. |
| Give an uncovered stamp the latest possible time | A plain crash would then let late cancels count. |
| Let the next leader look for clocks that are behind | Those machines may have been set right, or have died. |
| Followers store at once, and only the leader waits for more clocks | One round trip, but the follower with the stale entry has the longest log, and is elected. |
| Have the acceptance wait for all three copies | Fails if the third is dead, or wrong too among seven machines. |
| **Have the acceptance wait for any stores' clocks** | As many clocks as the poll had, and asked while the append travels. |

Nobody knows at acceptance what a handler will do, so the wait goes by the space: it has set a timer, or its code has the word `delayMs`. Without the word, the first timer of each space would be exposed, and many spaces only ever set one.
A wrong guess either way costs a round trip, or exposes one event. Other spaces, and all clusters of up to four machines, keep one round trip.
That guess is [gone](open-cancels.md), as is the wave's wait below.

The leader counts machines, so one clock that is ahead no longer unseats it while enough others agree.

## The other rows

- A cancel was judged in the first moment of a doubt, which ended a round trip later. Now its wave is refused, and comes again. The simulator found this at 14 machines, where readings take seconds to be relayed.
- Silence made a clock credible again that had been proved wrong. Now only a proof does, and a floor from before a restart judges no cancel unless all clocks that are heard show it.
- Only the process that accepted an event knew that its time had been checked. The header now says so for the last two leaders, in writes that are made anyway.

## What held

No test of the replica's own had made a claim about the time. With claims, stale ones and clocks ahead, 1,500 storms of crashes, old disks, splits and moves lost nothing. Keeping unagreed entries on stepping down fails 16 of 20 of them.

## What is left

- If five clocks miss one suspend, or all that answer do, a cancel can be misjudged. [Now](open-cancels.md) it also takes the loss of the leader.
- Among five machines or more, a timer from the last second or two before a crash is late by the outage: 20 s in a trial, where 0.3.0 was on time. Its stamp has had referees, but they may have been too few.
- A missed suspend costs an election. The first post after one took 2 s, and 2 to 7 s with 400 ms of round trip. With 0.3.0 those were up to 1 s and 3.5 s.
- With the third copy dead and 1.2 s of round trip, a follower's clock that jumped ahead unseated a leader that was right. A post took 13 s, and 2 s with 0.3.0.
- The simulator's ordinary runs catch a store that lets every late cancel count in 7 of 30 seeds, but one that does so only in a doubt in none of 100. Direct tests cover that.
