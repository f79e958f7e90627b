# Every byte takes room

**Problem.** A rule that only moves a payload counted as adding nothing. But it writes the payload to the log and to a new file, and the old row stays until a compaction.
Due timers, retries, accepted sends and deletions under a trigger went through the reserve at full speed, on all copies at once, and no store started again. Testers showed that on disks of 600 to 6,000 MiB.

## The rule

**A store with under 2 GiB to spare tells its leaders five times a second what it can take, and each edit takes its bytes from that.** The check comes after every rule, so none can leave it out.

| Free disk, beyond what compactions claim | Goes on |
|---|---|
| Over the reserve | New data |
| Over three quarters of it | What accepted events add, within their allowance |
| Over half | Effects from other spaces, which may be on other disks |
| Over a quarter | Whatever only moves |
| Less | Deletions and small writes, up to 256 KiB for each lane and period |

What is over the last quarter is the **spare**. A lane's **ration** is a sixth of that, divided among the leaders and their lanes. A byte takes disk three times, and a store has not yet seen the last ration when it gives the next.
An edit that does not fit gets a retryable refusal, and each rule already had a way to come again.

- A wave that no ration would cover is split. Timers take only the first half of a ration, so that their events can run.
- An edit that cannot be split may take up to a third of the spare, if a lot falls on its lane. What it overdraws comes off the next ration.
- An answer to a request is never refused. So an attempt is charged for its body as it starts.

Three things return the room. All begin once the store is nearly full, and none depends on how compaction is paced.

- **The sweep** merges each stack that has taken rows since the last sweep, in turn. It goes by sequence numbers and not by the shape of a stack, since a merge under a snapshot leaves one run that still has the dead rows.
- **The log** is flushed up to four times a second. Its files that hold only cut entries go without any entry being copied, for which each group's few keys are written anew.
- **Write buffers** hold no more than a fifth of the free disk.

## Options

| Option | Result |
|---|---|
| A second warning, which stops moves | *Reasoned.* A leader writes about 100 MB between two measurements, and a disk of 600 MiB has a reserve of 60. |
| A ration for each shard | *Reasoned.* Each of dozens of shards may overdraw at once, and one busy space would get a hundredth. |
| A ration for each lane, with overdrafts forgotten | The generated test filled its disk in round 13, with sends of 512 KiB. |
| Charging requests only for their answers | It filled in round 1, since all were under way before the first was charged. |
| Payloads in rows of their own, which never move | Built for requests, which move again and again. Events, timers, effects and failures move a few times each, and would pay a further read on the ordinary path. |
| Failing a compaction before it starts, if its input does not fit | *Reasoned.* The merges that free most have a small output, and nothing tells that in advance. So it is tried, and the log waits up to 2 s if it takes the last room. |

## Starting on a full disk

A start deletes leftovers. If the buffered rows do not fit, it cuts each log up to what the state holds, whoever lacks that. It then works the rest off in small files.
Each of these was filled by 0.6.0 until it had restarted four times, on disks of 600 MiB, and then started with this build:

| Filled by | Free | Result |
|---|---|---|
| Deletions under a trigger | 2 and 8 MiB | All were done, in both runs. |
| Retries | 168 KiB, and none | All were done, in both runs. |
| Timers, on three stores | 16 to 1,112 KiB | Two recovered. The third asked for 168 MiB, and recovered with that. |
| Sends | 2 MiB | It asked for 100 MiB, and recovered with that. |

I first took the cut to be enough. It was for the first two rows. In the others little of the log was in the state, and one buffer of about 50 MB never fitted, so no store of the three recovered. That brought the small buffers.
A store with next to nothing to cut or delete cannot write anything, and names the room instead: its log's size, up to 512 MiB, and 16 more.

## What it costs

- With over 2 GiB to spare, an edit looks into an empty map. No message is sent.
- With less, a burst can get 429 before the store is nearly full. An edit of over a third of the spare waits until there is more.
- A nearly full store that still takes writes keeps one core busy with merges. Its first sweep rewrites most of its files.
- It keeps its log for up to 32 flushes for a member that is heard from, where it kept none. Otherwise a lag of half a second would cost a new copy, for which there is no room. That log takes from the ration.
- Before version 7 a store knows only its own disk. For another that is nearly full it guesses a ration of 13 MiB a second, and effects from other spaces wait as before.

## What stays

- **The log can pass 768 MiB** under large writes. [A further attempt failed](bugs/a-purge-takes-the-log-past-its-limit.md).
- **A repair's log is not cut on a nearly full disk.** It no longer needs to be: it grows only by rations, which shrink as it does. Cutting it would make the repair begin again.
- **One space with its confined programs' accounts can hold 3.5 times its size,** which by default is 70% of the disk. [The accounts' entry](accounts.md#the-second-round) shows that no lower bound keeps an outage's events without refusing writers sooner. A smaller default would make spaces full at the upgrade. Neither was built. The harm was that working such a backlog off filled the disk.
- **A file with a deleted range cannot be split,** so its merge may need more than was claimed. Claiming its whole stack would make a store nearly full whenever it drops a copy. Such a merge now fails and is repeated, at worst. It was not provoked.
- **A repair's room leaves out the shard's change log.** A fetch stops at its own room, and a store that is short has those logs dropped. That is from reading.

**On real processes,** the testers' five cases ended without a restart in three runs each. So did commits that each deleted 18 MB on three stores, and a backlog of sends to another space on ext4.

**Tests.** `store/tests/shard/rations.rs` runs each rule that moves payloads against a computed disk whose compactions come at random. All five of those tests fail without rations. No test in the repository fills a real disk.
