# A proved time stays

## The problem

[Stamps are final](never-store-a-doubt.md) since 0.6.0, but a node's own idea of the time still followed whichever clocks it heard. [A minority behind a cut](bugs/a-minority-brought-its-own-time.md) therefore forgot that it had been outvoted.
The random model of clocks had cuts and wrong clocks, but checked only that no timer was early. It judged neither a stamp nor a token, and seldom gave a whole rack the same error.

## The rule

1. Only a proof moves `agreed`, the time that was last proved. The monotonic clock carries it forward.
2. Without a proof, the guess may move forward, since the monotonic clock may have stood still. It never moves back, and the late bound includes it.
3. Five backers keep a proved time. Any other needs most machines.
4. A node to which no time was ever proved takes no token and no new UUIDv7 key, unless half of the clocks bound the time just now.

| Option | Verdict |
|---|---|
| Keep the early bound at the proved time too | An expired token would get 401 in place of 503. But a node whose own clocks race would then call good tokens expired, for good. The clocks that it hears must be able to widen the doubt. |
| Keep the guess at the proved time, forward too | After a suspend of all that are left, a token that had expired meanwhile would work. |
| Keep the proved time across a reboot, in the note | It would be as old as the outage, so it refuses only what had expired before. Rule 4 covers all of it. |

**Wrong guess.** We first took rule 4 to be "no proof ever". Seed 77 of the new model restarted a wrong rack beside one right machine. That gave a wide proof, and when the right machine fell silent, tokens went by the wrong guess again. So it asks whether a time was ever *agreed*.

A fresh key used to pass in a doubt if it was dated near the *earliest* possible time. A clock that is a day behind makes yesterday's keys look just so. Now it must be near the proved time.

A second tester broke that too. A machine that misses a suspend carries its *proved* time forward too slowly, and twelve of twelve expired keys wrote again. So a proved time is only a guess while another node carries a later one. A note with a gap now holds the proved time, so that a node can still say so after a reboot.

**Cost.** Where over half of the machines are down and all others have rebooted, tokens get 503, where reads and plain writes went on. Few shards can serve then in any case, since a rebooted copy waits for both others.
If both machines that are left of three have restarted, and their clocks are over a retention apart, writes with UUIDv7 keys get 503.

## Cancels

A stamp may be 900 ms behind and the next one 100 ms ahead. So a delay can seem a second longer than it was, and the timer gets ahead of [a timely cancel](bugs/a-timely-cancel-lost-to-a-slow-clock.md).

| Option | Verdict |
|---|---|
| Judge the cancel more leniently, and nothing else | The timer has fired before the cancel comes. |
| Fire every timer with a key a second late | Exact, but a debounce of 200 ms would take six times as long, on right clocks too. |
| Wait the whole second unless one leader's time has run evenly since the timer's stamp | Built first, and it passed the tester's script. Then fifteen tests of real clusters failed with `EffectLost`: after any change of leader a cancel that was *late* won, on right clocks. That is a promise too, and we had taken it for slack. |
| **Wait only as long as some clock has suggested** | Built. While all clocks agree to 50 ms, stamps are compared exactly, as before. |

There are two kinds of evidence.

- **Known at the stamp.** Two clocks differ, neither is outvoted, and all stamp by the slower. The event's `doubt`, which 0.6.0 left empty, now has the difference. It outlasts any restart, and 0.6.0 already dates a timer by it.
- **Learnt later.** A clock that misses a suspend of under 900 ms passes its witness. Within a second its node's time steps forward, and the others see its clock fall back. Each of them then allows that much for [the stamps since its last readings](bugs/a-fallen-clock-lets-late-cancels-count.md), [less the lag that its stamps have recorded](bugs/a-lag-was-allowed-for-twice.md).

A timer that must wait stays where it is, and the scan stops there. Giving it a later date would write its payload again.

**What no rule can serve.** A machine misses a short suspend, stamps an event, and dies before any other has read its clock. Or all that saw it restart. Every row and reading is then that of a right clock and a cancel that is late.

**Cost.** After a clock has been slow, a cancel of a timer from around that time could be late by that much, and still count. It is now [listed instead](cancels-in-doubt.md).

## One wrong clock beside a dead machine

Two clocks that differ prove nothing by themselves. But if neither has moved since three agreed on which is wrong, the time has not changed either. Each node now keeps the offsets of outvoted clocks, and subtracts them if that alone gives a narrow proof.
A drift or a suspend changes what one clock shows by the other's monotonic clock, unless both machines have it alike, which the fault model leaves out.

The wrong machine must know its own offset too, or it witnesses by its clock and deposes the right one's leaders. A tester saw that after its restart, and beside 0.6.0. So an offset is forgotten as soon as its store answers without a sure time.

A clock that changes while the third machine is down still stops events.

| The change | Why |
|---|---|
| Forward | Either B has gone wrong, or both slept and A missed it. All readings are the same, and the right stamps differ. No rule can serve both. |
| Back, with B's process running | B is provably the wrong one, since it is behind a time that its own monotonic clock has carried. That could be served, and was not built: it would be a third way to a proof, for half of a rare case. |
| Across a restart of B | B has no time of its own to compare with. Either it booted wrong, or A has drifted since the last proof. |

## What stays

A cancel that no clock can judge is still listed for the operator. Its two cases have two runs each that read the same: [a first timer with a key](never-store-a-doubt.md#a-spaces-first-timer-with-a-key), and [clocks that went back](never-store-a-doubt.md#cancels-after-most-clocks-went-back).
