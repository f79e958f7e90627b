# Keeping former members from forming a second group

## The problem

A restored disk names the members of its day, and [recovery](recovery.md) asks them what has happened since. A former
member that has lost its disk says "nothing". The first defence was that answers carry the generation in the sender's
map. It had three holes:

- The control group had no generation in the map.
- A map can lag a change by any time, and a store with no map takes one from any node, even a restored one.
- Nothing told when a store's map was current. The docs said to wait 20 seconds.

The docs also said that it took a group of two voters. That was wrong. Three will do: one that has been down since before
its removal, one emptied, and one restored. Only the last is a copy with a bad disk.

## What cannot be had

Take those three, cut off from the rest, where the emptied one has not heard from the cluster since. They see exactly what
a cluster of three sees after a restart with one empty disk, and that must recover unaided. So an emptied store has to count as
a fault until it has been in touch, whatever the design. What can be had is an end to that fault which the store itself
proves, without a clock. It is now the store's first 200 on `/readyz`.

## The design

- The map holds the control group's generation, so that group is guarded like any other.
- The controller's answer to a report carries the report's boot id and the map's version, and leaves only once its
  leadership is confirmed. A map of that version holds all that was committed before the store started.
- A learner is promoted only once the map names it. A map that lags is then harmless: for any layout in which a store has
  voted, it is either past that layout or still names the store, which then knows that it has a copy to recover.
- A group that has split off and is not in the map yet is found through its parent, which drops no member meanwhile.

`group/witness.rs` has the argument.

## Options

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| An emptied voter of two waits for the operator | Does nothing for the case of three. |
| Remove a member only once the map has heard that it is leaving | The first plan. It needs a further standing, or blocks demotions while the control group is down. And it does not tell an emptied store of a group that the map has yet to name it in. Holding back the promotion does both. |
| A store is ready once every group has reported since its start | One stranded shard would make every restarted store unready, and each restart would wake all idle groups to confirm their leaders. |
| Count an emptied store's answer only when its map is current | It cannot apply to the control group, which would wait for itself. Shards would stop recovering while that group is down. |

## The price

Each move waits for one report and for the map to come back, so a leader reports a new learner early. A store that restarts
while the control group is down serves, but is not ready. A demoted voter is promoted again without the map, unless its group has
changed leader meanwhile and the map is behind.

Fifty simulated machines settled 13.3 s after their start, in one run. [An earlier run](placement.md#growing-fast) took 10.2 s, but
other changes lie between the two.

## Does the testing catch it?

The replica's storm used to hand out a perfect map before each harm. Now the map lags at random in five seeds of seven, and the
next disk is harmed as soon as the last node itself says that it has caught up. Each bug below was put in alone.

| Bug | Seeds that fail | Scripted tests that fail |
|---|---|---|
| Recovery ignores the map's generation | 0 of 600 storms | 2 |
| A learner is promoted without the map | 0 of 600 storms | 1 |
| A store is ready without the copies that its map gives it | 25 of 600 storms | 2 |
| The control group's recovery ignores the map, as it did | 9 of 100 in the whole cluster's simulator | |

Random faults seldom line up five steps, so the simulator has a fault, the reunion, that plays them in order.
