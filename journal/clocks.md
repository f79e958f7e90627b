# Clocks: no post waits for a poll

This describes 0.4.0 and 0.5.0. [Never store a doubt](never-store-a-doubt.md) has since replaced stored doubts and open cancels.

## The problem

A machine cannot see that its clocks have missed a suspend, so 0.3.0 polled other clocks before each post. That cost one or two more round
trips. In the background all nodes had the same three stores ask for them, and asked every store if those were late. The simulator ran none
of it, and the checker had been taught to excuse [a real bug](bugs/a-late-cancel-counted-after-a-stall.md).

## What the model shows

`node journal/clocks-model.mjs` tries every order of events for one entry on three copies. The leader's clock, and up to two followers', miss a suspend.
"Cover" means that a timer waits until half of all clocks have been read after its event.

| Rule | One wrong clock | Two | Three |
|---|---|---|---|
| Cover alone | cancel | cancel | cancel |
| Followers check, and the leader syncs at once | early, cancel | early, cancel | early, cancel |
| No sync until two clocks agree | safe | early, cancel | early, cancel |
| That, and cover | safe | cancel | cancel |
| That, and a stamp is open once a clock has differed | safe | cancel, if the wrong ones restart right | the same |
| No sync until three clocks agree, and cover | safe | safe | cancel |

So a check afterwards always saves the firing, and never the cancels. A next leader that finds an unchecked stamp an hour old cannot tell a
missed suspend from an outage. It can fire late in both cases, but a cancel is in time in one and late in the other.
Only a right clock that is read before any copy syncs rules that out. With two wrong clocks that takes the third copy's, which one follower cannot hear within one round trip.

## What was built

**Each entry is checked** (`replica/group/agreement.rs`). Among up to four machines only one clock may be wrong, so that is all.
Among more, a timer is held until it is covered, and an entry that sets or cancels a timer with a key waits for all three copies.

| Plan | Built | Why |
|---|---|---|
| Each envelope has its leader's time, and a step of that time ends the leadership | Each append has the time that its own entries assume. A leader steps down if that is refused for an election timeout | Setting a clock costs no election. A leader in doubt claims the latest time that it has heard, and so goes on. |
| On a slow link, wait for a heartbeat and then go on in doubt | The follower keeps the append, and the leader judges the echo | The leader reads its clock after the echo was sent, so no delay looks like a wrong clock. A suspend shorter than that round trip passes, as it did the poll. |
| An event is covered in the log | A held timer's date is that record | Held timers existed already, and other events need no cover. Among five machines or more, a timer that lives for over a second is written twice. |
| Compare with a fixed few | Ask a fixed few, who pass on what they have heard | Four neighbours can all be wrong while most clocks are right, which 0.3.0 survived. Messages and links are constant. An answer's size is not, and no proof from half of the clocks avoids hearing of them. |

Leaving out the echo, and syncing on the acknowledgement, would save a message for each tick. It was not built, since it puts two syncs in a row. A spare follower sends none.

Passing on a reading's age would be wrong, because monotonic clocks miss suspends too. A relayed reading counts as made after the last own question that the relay had answered by then.
In the tests' fleet a timer got its date within 1 s among 5 machines, 3 s among 60 and 5.1 s among 1,000. Killing a third of 26, 80 or 240 raised no doubt.

A node asks all stores among up to eight, and otherwise four that follow from its id. A silent one is replaced by one of the next three, or else by a store that it knows from other work.
An answer has about 25 bytes for each machine. A reading counts for 3 s among up to nine machines, 9 s among 60 and 15 s among 1,000.
A leader that needs referees goes on without them after about 3 s, unless one disagrees.

## Two dates for a timer

A timer fires by the latest time that its event can have had, and is cancelled by the event's stamp. A stamp stands if no clock contradicted it, however few were heard.
Otherwise the process that made it reads it again by its monotonic clock, once the time is known. We took it that a cancel cannot wait for that, but [it can](open-cancels.md).

## After a restart

A time that has come stays so. A store notes one every 10 s, with the machine's uptime, and any store passes its own on. That ends the wait of
timers after a restart while most machines are down.

No fix exists for the rest. Say that all reachable machines have rebooted, and show an hour more than their notes. Either they were off for an hour,
or for a second and are the wrong minority. Disks, clocks and messages are the same. A timer that is due in between must not fire in the second case, and
a cancel must count only there. So timers are late by the outage, and events that could cancel are refused.

## What was weaker at first

Three copies' clocks, asked only when a run commits, let cancels be misjudged that the poll had judged rightly. [Referees](clock-referees.md) took their place, and cover went into the log after all.

## Figures

Processes on one loaded machine, 0.3.0's release build against a development build.

| | 0.3.0 | Now |
|---|---|---|
| Mean connections of 60 idle nodes | 10.0 | 10.3 |
| After 15 s with the three busiest paused, the controller aside | 61.2 | 12.8 |
| After those woke, and three others were paused | 65.3 | 17.5 |

With 50 ms between three machines, a read takes 53 ms. A post that sets a timer with a key takes 54 ms, and 56 among eight clients. With 0.3.0 those were 108 and 139 ms.

Each part was switched off in turn, under the 36 seeds of the simulator's missed suspend. Without the check of entries 18 fail, without the wait for the third copy 6, and without the cover 16.

## Wrong guesses

- Held timers were listed last, which nobody minded while they were rare. A checker on five machines found the lists out of order at once. They are now merged in by date.
- The simulator's checker compared stamps, and two of 300 seeds with jumping clocks failed where a stamp came from a wrong clock. In one the timers had fired on time, and the stamp was 485 ms ahead.
  It now allows for true time. It also allowed a cancel to be as late as clocks were apart, which [hid a wrong answer](open-cancels.md). `sim/timing.rs` judges by the true time.
- Relaying was too slow when all nodes start over together, so a node that lacks answers asks more often for its first second.

## What the poll cost

0.2.0 (`cd28f54`) and 0.3.0 (`71b0ef6`, with all its other fixes) ran in turn, three times each, with three stores and two executors on 32 shared AMD EPYC vCPUs.

| Offered | Figure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| 10,000/s | Post to commit, p50 in ms | 3.9, 3.9, 4.0 | 6.9, 6.2, 6.6 |
| | Its p99 | 10.9, 7.5, 7.8 | 16.3, 14.1, 14.6 |
| | Post to effect, p99 | 22.2, 16.8, 17.7 | 35.3, 30.4, 31.5 |
| | Server µs an event | 976, 969, 972 | 917, 894, 907 |
| 60,000/s, which is outside the limits | Completed a second | 56,542, 55,554, 56,625 | 50,160, 54,382, 55,599 |
| | Post to commit, p50 | 51, 34, 46 | 1,310, 523, 46 |
| | Share of posts missed | 12, 10, 8% | 15, 12, 12% |

```sh
tidewell-lab bench tidewell --scale 0.1 --doc-scale 0.05 --rate 500,10000,60000 --duration 10s --warm-up 3s --seed 1
```

Removing the poll was expected to save about 12% of an event's CPU, from an ablation. It did not: beside 0.3.0, `5413043` has about half the p99 at 25,000/s,
but the same CPU there and the same rate at saturation ([later runs](fourth-release-figures.md#ten-seconds-flatter)). That commit has many other changes, and the echo is a
new message for each tick. Which of them takes the saving back has not been measured.

## The rules in 0.4.0

Each second a node asks a few stores what their clocks show, and what they have heard of others'. Any half of the machines includes a right clock,
so their readings give an earliest and a latest time. Silent machines that hold no copy, or only [fenced](../docs/recovery.md#a-lost-majority) ones, are not counted.
See `node/cores/time/`.

| Danger | Rule |
|---|---|
| A leader's clocks have missed a suspend. | No copy stores an entry until another machine's clock has agreed with its time, within the commit's round trip. A leader whose time is refused steps down. |
| Among five machines or more, that follower has missed it too. | A timer is **held**: it goes by its leader's monotonic clock until half of all clocks have been read, and only then gets a date. In a space that has ever set a timer with a key, a new event also waits a round trip for up to four **referees**, the stores that its leader compares clocks with. |
| Clocks disagree, or too few answer. | Events and tokens go by the time on which clocks last agreed, within what half of them show. New timers are held, and dated ones fire by the earliest time. A token gets 401 only if it is bad at every possible time. |
| A cancel may or may not be in time. | Its run commits, and only its timer waits for the next comparison. Among five machines or more, each cancel does. |
| A store starts while most machines are down. | It takes the earliest time from its file `time`, or from any store. If all of those have rebooted, or their clocks differ from it, a space refuses events while it has a dated timer with a key, over 256 dated timers, or pending events from before. Its incoming effects, triggers and replies wait. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Operations: clocks**

A node whose clock is over a second off logs a warning. If nodes log that events are refused because [the time is unknown](../docs/time.md#when-the-time-is-unknown), start the missing machines, set the wrong clock, or remove the stores that are gone.

**Time**

[The fault model](../docs/guarantees.md#the-fault-model) lists what wrong clocks can still do. Stores need links with a round trip under 1.8 s. Over slower ones no clock could tell a right stamp from one that is a second early, so no event commits.

**Time: when the time is unknown**

A node knows the time if most machines' clocks back it, or if none has contradicted it since they did. Silence and slow answers contradict nothing, so an overload takes no node's time away. The time is unknown in these cases:

Meanwhile the spaces that the node leads accept no events. Posts, webhooks, writes that fire a trigger, and deploys that start or change a schedule get a retryable 503. Effects, replies, timers and ticks wait. Reads and other writes go on, and so do handlers that need none of these. The node logs a warning after three seconds. Check the clocks before a rolling restart of three machines.

**Time: tokens, keys and signatures**

A token or UUIDv7 key that may have expired gets 503, and a new token can help. Tokens also get 503 from a node that has just started, until it has heard another machine's clock. The admin can still see its metrics, and found or recover the cluster.

Requests that are signed wait while clocks differ by over two minutes, and so do those whose server's certificate may have expired. So do those whose `Retry-After` may not be over.

A webhook whose signature may be too old gets 503. So does one whose time is right only by an outvoted clock, until that clock is set right or has been silent for five minutes. So does one by a time that such a clock, or most clocks, have jumped from in the last five minutes.

**Time: when most clocks go back**

For an hour, new delayed sends go by monotonic clocks, in case the others return. A change of leader then makes them a few seconds late.

**Time: a cancel that no clock can judge**

Such a send is listed as an `undeliverable` failure. Retry it to send it, or dismiss it. There are two cases:

- The send was set within an hour after most clocks went back, and an outage or a further step since then may have been their return.
- Among five machines or more, the send is its space's first with a key, and an outage came between its event's acceptance and its run. This cannot happen if the words `delayMs` and `key` were in a program's code by then, unless a release before 0.6.0 deployed it.
