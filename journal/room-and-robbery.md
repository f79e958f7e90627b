# Relief that comes: a taker's room, and robbed machines

## The problem

[Calm placement](calm-placement.md) was first run at three quarters of the peak only after it was built. There it relieved nobody. With 40% of one node's core taken, that node refused 2,875 posts in 22 s, and no shard moved.
On [nine machines](nine-machines.md), hosts took up to 45% of one machine for 50 s, which set the p99, and no shard moved either. The two had different causes.

## Busy cores do not show room

A taker had to stay under 85% busy. But rounds grow with the load, and long rounds are cheap. Three nodes of one core, in one run:

| Events a second | 3,000 | 5,000 | 7,000 | 9,000 |
|---|---|---|---|---|
| Each node's CPU, % | 53 to 59 | 71 to 85 | 74 to 83 | 74 to 84 |
| p99, ms | 20 | 40 | 26 | 90 |

So from half of the peak on, no taker had room. Their queues told the truth: 6 to 10 ms at 5,000 a second, against 60 to 800 on the slow node.

A store now reports its **slack**: three tenths of its cores while nothing waits, falling to nothing at the 25 ms that count as slow. It first fell in a straight line. But a crowded node's longer tick alone brings its waits to 15 or 20 ms, and such takers then had no room beside a node that waited for 400. It now falls with the square of the wait.
A taker's room is the larger of its slack and its idle share. Dropping the test altogether was not built: a shard that is too much for any machine would then go round.

A store that had been relieved took nothing for a minute. In the next run that blocked the only taker, which had given one shard away while the data was loaded. It now has half of its slack.

A store whose writes have lately waited for its disk takes nothing. Its queues are empty because its calls are parked. While nine machines were loaded, all of them stalled, and fifteen shards went round among them.

Nor does a store take anything within 10 s of its own overload. Under a bulk load, which fills whatever room there is, stores are overloaded in turns.

Two of three stores had each given one shard away during such a load. That barred both from their shares for ten minutes, and after a join their teammate led 14 shards against their 6 and 4. So the bar now also ends
once a store has had ample slack for a minute. A weak machine that leads little has that too, and would be given shards and relieved of them for ever, so the minute doubles with each relief.

## A robbed machine has a bad tail and short queues

The healthy ones of the nine reported waits of 1 to 3 ms, and a robbed one 10. The measure is the median lane, so that one hot space is no reason to move. But a host stops one core at a time, with whatever thread is on it, and an event passes through five threads.

| Most taken from any machine | Under 5% | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | Over 25 |
|---|---|---|---|---|---|---|
| Seconds | 54 | 41 | 19 | 15 | 12 | 39 |
| Their median p99, ms | 31 | 34 | 41 | 47 | 61 | 69 to 206 |

| Option | |
|---|---|
| The longest time that any thread went without a core | Not built. It would also see a CPU quota, but we had no readings of it from robbed machines to set a limit by. |
| The tail of the leader's own commits | Not built. It includes followers, disks and distance, which a handover does not change. |
| Stolen time alone | Not built: it is a cause, and need do no harm. |
| Each 1% that is stolen takes 1 ms off the limit, down to 5 | Built first, in "Judge a taker's room by its queues, relieve robbed machines, and run repairs side by side". It overshot: see below. |
| **A robbed machine leads the share that is left of it** | Kept. |

The first rule made 25 handovers a minute on twelve machines, and 7 on nine. We had overlooked that fewer shards do not end a host's stops. So a robbed machine stayed slow until it led nothing, the spell passed, and at 100,000 events a second the slow
seconds were then its teammates', which led up to 17 shards. Spells of a few seconds set that off.

Theft is now averaged over 6 s, and counts from a fifth on. The store's share is a third of its copies, less one and a half times what is stolen, which evens out the team's work for the time that each has.
Above that it is slow from 5 ms on, and within it only from 100. Below it, it takes shards like any other store, so an overloaded teammate can give some back. One machine cannot steal its own time, so only a model has tested this form.
