# A reboot flooded the cluster with inquiries

**Found by** a run of the full service on six machines. After all had rebooted, it took 232 to 403 events a second in place of 25,000, and had not recovered when the load ended over a minute later. The nodes had taken 6.6 million effects that no program had sent.
With 2,000 spaces that had all met, on three cores, 59% of 1,500 posts a second were refused.

**Cause.** A reboot of all cannot be told from a restore, so each space sends an inquiry to every target that it has ever had, which finds lost effects. Each *shard* of each lane sent 128 in a tick, whatever the load, and effects are never refused.

**Fix.** A step of up to eight inquiries is charged 800 µs, and all of a lane's shards share 5% of its time for them, or 0.5% while the lane is over 60% busy. That is 500 a second.

| Option | Verdict |
|---|---|
| Take the spare time that timers and rollouts use | An idle lane would flood a busy one, since most of the cost is the target's. It would also compete with timers. |
| A busy target refuses inquiries | A real effect of that pair would wait behind the refused row, and each refusal is repeated. |
| Compare by shards: a source keeps the target's place in its log with each trim, and a target keeps where each era ended | It would send nothing after a plain reboot. It needs a new acknowledgement on every effect's path, and rules for splits on both sides. Not built. |

**Cost.** A lost effect is listed later if no other row follows it: 81 million pairs on 24 lanes take two hours. Many lanes that all have one target can still give it 60 inquiries a second each, one for each of their spaces.

**Test.** `a_new_era_asks_every_target_in_the_end_…`.
