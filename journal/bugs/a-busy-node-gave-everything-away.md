# A busy node gave everything away

Near the main job's peak, with no fault, nodes handed over 3, 3, 6 and 6 shards. One node then led all six while half the cores idled, and that went round until the run ended.

That build took [every slow node for starved](every-slow-node-was-starved.md), which is enough to explain it. Tests of the cores showed three more ways there:

| Flaw | Now |
|---|---|
| One low reading of its CPU made a busy node starved, and a starved node gives up all, room or not. | The readings must stay low for 0.3 s. That overlaps the 0.5 s for which it must be slow. |
| A busy node moved several shards on one estimate, and more at the next tick, before any had left. | It moves one, and then waits for 5 s. |
| A shard was taken to cost the lesser of what it would on either node. | A receiver that carries at least half as much already is judged by its own costs. |

Load is counted in requests, so a shard of costly ones can still be too much for its receiver. It then stays there for ten minutes.
