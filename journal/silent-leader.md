# Finding a silent leader's successor

## The problem

A machine that fell silent was served again after 1.7 to 3.2 s, although an election takes 0.9 to 1.35 s. On loopback the times
had two modes: most near 1.2 s, and some above 3 s. No timeout was shortened for this, so a busy peer is suspected no sooner than before.

## Causes

| Cause | Change | By itself |
|---|---|---|
| Once a link is down, one call in 50 ms scouts the node that is still said to lead. That call waited there until the dial failed, 1.9 to 3 s later, unless another call of the same caller brought news of the election. A busy caller always has another, which is why our tests had not shown it. | A scout asks the other copies after 100 ms. Its late answer still counts, and still clears the node. A call that cannot be sent again scouts only after 12 attempts. | A lone post in the caller's test: over 5 s before, and now within 150 ms of the election |
| A node that has just started has no link to break. A post's timeout includes its `wait`, so it sat out the dial too. | `wait` counts only at a node that has answered before. | The same test: over 5 s, and now 0.7 s |
| One follower always lags under load. If its timer ran out first it was refused, and the other went on waiting for its own. | A follower that refuses a shorter log stands at once. | 200 simulated failovers: a mean of 1,275 ms, and now 1,155. With level logs it is 1,146. |

A wrong turn: to keep a post without a key from guessing at the dead node just after an election, no call guessed while a live copy
was thought to lead. One seed in 300 then never found its leader. After a restore of all stores the known term outranks every redirect,
and only a guess gets out of that. Now just the first attempt after news is no guess.

Not built: handing a store's own knowledge of elections to its gateway. It would help only nodes that hold a copy of the shard.

## Measured

As in [restarts](restarts.md#measured). "Served again" is when the last post was answered that was due within 250 ms of the fault.

| Fault | Nodes | Runs | Result |
|---|---|---|---|
| A machine falls silent | Version 0.1.0, a store and an executor on each | 12 | Served again in 1.24 to 4.08 s; the median is 1.66 |
| | The same layout, now | 8 | 1.18 to 1.56 s; the median is 1.35 |
| | One node on each, without these changes | 5 | 1.13 to 1.20 s, and once 3.05 s |
| | One node on each, now | 16 | 1.12 to 1.39 s, and once 1.53 s |
| A machine pauses for 2 s, with clients connected to it too | One node on each | 8 | Longest wait 1.95 to 2.08 s, and nothing doubled |

An earlier pause had 2.60 s, in a run whose p99 before the fault was already 209 ms.

The p99 through a repair was not measured: that needs the peak rate on a quiet machine.
