# A thousand machines through faults

No release has had a valid run on 1,000 machines. [The last](thousand-machines.md) was spoiled by an overload that came before the faults.

## The question

This was written before any machine was started. **Does a cluster of 1,000 machines form, keep every promise, and heal?** Latency is not the question, so the load is light.

One machine holds about 200 nodes. It cannot show a control group that hears from 1,000 on one core, a feed that reads 3,000 shards, links between any two of 1,000, or a loss of power.

| Step | What must hold |
|---|---|
| Forming, in three zones | Every store gets copies, with no command but `cluster init`. |
| A release | No space goes back, and none runs the old one once the command has returned. |
| Kills and pauses, and then a tenth of all zones killed for 25 s | Only shards with two of the killed wait, and only until those are back. |
| A tenth is destroyed: the control group's leader, and 99 of one zone | No shard has two copies there, so all go on and regain three, with no operator. |
| All lose power | The destroyed are known to be down, so nothing waits for them. |
| An overload | The cluster refuses work, and is well again afterwards. |

Throughout, recorded clients keep every promise, and a change feed gives each commit once and in order.
