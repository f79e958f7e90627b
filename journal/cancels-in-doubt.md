# Cancels in doubt

## The problem

A stamp may be 900 ms early, if its leader's clocks have just missed a suspend. So a node that learns of such a suspend [let cancels be that much later](a-proved-time-stays.md#cancels). But it cannot place the suspend between two readings, and [late cancels then counted](bugs/a-fallen-clock-lets-late-cancels-count.md): their sends were lost in silence.

We took that for rare, since one ordinary run in 5,000 failed. But `sim --timers`, which has a wrong clock and many cancels, let each be a second late. When we counted them, after a first fix for [wide readings](bugs/a-wide-reading-hides-a-fall.md), 60 seeds had 59 cancels within an allowance. Not one of their timers had an early stamp.

## Options

Those marked *reasoned* were not built.

| Option | Verdict |
|---|---|
| Judge by the log's order alone, so that a cancel counts until the marker (*reasoned*) | Markers are late in an outage, so a cancel could be hours late. And a timer with an early stamp still gets ahead of a timely cancel. |
| Store no entry whose stamp is 50 ms behind its witness (*reasoned*) | A follower cannot tell that from a slow link or its own backlog, so those commits would take a second round trip. A slow echo still hides a suspend. |
| Clear each stamp that its echo has borne out (*reasoned*) | Followers do report their time, which the earlier argument overlooked. So a leader could often place its own suspend. Its successor hears no echo, and a slow one proves nothing. It would only make doubts rarer. |
| **List the send as a failure** | Built. A cancel that is in time by the stamps counts, one that is later than the allowance loses, and any other is [open](open-cancels.md). The send does not arrive, and is not lost in silence, so both promises hold. |

## Fewer doubts

A listing costs an operator's time, so we traced the 59. Most had one of three causes, which are gone.

| Cause | Now |
|---|---|
| After a long suspend, the answers to waiting questions each showed a part of the fall. No witness passes such a stamp. | A fall is taken only from a reading that puts all of it within a second. |
| Only a wall clock had jumped. Its node sees that, and goes on by its monotonic clock. | A fall counts only as far as that clock has stood still too. |
| A node's time moved while it was unknown, and so stamped nothing. | Only known times count. |

Thirteen were left in the same 60 seeds. One was timely, with a stamp that was 784 ms early. Nine others followed a real suspend of under a second, and three a small step while clocks differed. In 200 seeds, 22 of 61,960 sends were listed.

While two clocks steadily differ, each stamp records a lag. If one leader has made both stamps and its time has not stepped, the lags cancel, so a debounce gets no listings for as long as a machine is down.

## Cost

- A timely cancel of a send with an early stamp was silent, and is now listed too.
- The checkers forbade any listing under one wrong clock. They now allow one if the cancel is late by its stamps, by a second at most, and a store's clock was wrong about then. They also allow one after two clocks were wrong at once: seed 37 of `sim --wrong-clocks` met the older case of clocks that have gone back. `sim --timers` no longer allows a late cancel to count.
- A tick compares four spans. A leader writes one small row for each lane when they change.

## Wrong guesses

Our first fix for wide readings recorded each part of a fall as it showed, and so added to the first of the three causes. And `a_step_that_only_makes_up_a_recorded_lag_…` had stopped testing its fix, since it asked about another node's stamp, which gets the whole step either way. It now asks about the node's own, and fails without the fix.
