# Schedules

## The problem

A periodic job was a handler that sent itself a delayed send. One throw ended it for good, since the next timer was rolled back with the run.
It also knew no calendar and no zone, and somebody had to post its first event.

## Where a schedule lives

| Option | Why not, or why |
|---|---|
| The executor sets the next timer, also for a failed run | A run that never starts, as when its code cannot be loaded, would still end the schedule. |
| A kind of timer | Timers have keys, cancels, stopwatches, markers and referees, because a delay counts from an event whose time may be in doubt. A tick has a date, and needs none of that. A timer also goes through the outbox. |
| **A row of its own, on the timers' agenda** | The write that accepts the event moves the row on. The leader's agenda has the earlier of a space's next timer and next tick, so admission, new leaders, splits, backups and the tests' `advance` needed no code. |

Only the last was built. An event's path has no new work. The manifest grew, and with it every message, since one response held a program unboxed.
Clippy noticed. With that boxed, messages are smaller than before.

## Choices

- **Missed ticks carry the first `dueAt`.** With `Date.now()` the handler then knows the whole span.
- **A tick waits for its predecessor, and is not dropped.** Dropping it would lose all the ticks of an outage that began while one was pending.
  The price is that an outage of executors alone makes two events: the one that was accepted, and one for the rest. The waiting row is looked at again
  after an eighth of its delay, so finishing an event need not know of schedules.
- **croner finds local times, and jiff's bundled zones resolve them.** croner's own default fires a repeated local time twice unless the cron names a single time of day.
  By its source, it also drops a skipped time if the jump ends on a day that the cron does not name, as in Nuuk. One rule for all crons is easier to state,
  though a job of every five minutes in a zone then rests for an hour each autumn.

## What the simulator found

The first version had each deploy compute the next tick again, but from no earlier than the space's latest tick, so that a leader with a slower clock would repeat none.
Seed 0 of `sim --schedules` lost five ticks. By its rows, the space's latest tick was six hours ahead, from a spell of wrong clocks, and so every later deploy skipped some. My first guesses, a doubt's floor
above the wall clock and a rewritten row, were wrong. Now a deploy does not touch an unchanged schedule, and the latest tick counts only if it is within the clocks' tolerance.

The simulator makes most clocks wrong at once, which is beyond [the promise](../docs/time.md). In such seeds it still demands that a schedule which is redeployed neither doubles nor
loses a tick. No schedule may double a tick there, and only a change of its cron may lose some. [With one wrong clock](eased-tests.md) it makes no such allowance.

300 seeds pass, with 76,000 ticks and 82,000 deploys. Two faults were planted. Finding the next tick from 2 ms too early failed 16 of 16 seeds, and a changed cron that forgot
a tick which was due failed 3 of 16.

## 9,000 spaces at once

Each had `*/10 * * * * *` in Berlin, and a handler that noted `Date.now() - dueAt`. Three nodes and the client shared eight cores of a busy machine, with an optimized build without LTO.
In one run, two rounds' ticks were accepted 191 and 148 ms late at the median, and 470 and 289 ms at most, and none was missing. Posts to another space had a p99 of 28 ms,
both in those seconds and outside them.
