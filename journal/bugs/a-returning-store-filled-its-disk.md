# A returning store filled its disk

**Found by** a tester of [the rations](../every-byte-takes-room.md).

**How it showed.** One of three stores had a disk of 300 MiB, 70% full, and was stopped while the others took 100 MiB. Within half a second of its return the disk was full. It restarted again and again, also after two thirds of all documents had been deleted.

**Cause.** Leaders ration only for the stores that they hear from. A snapshot stopped at its room, but entries never waited, since they may hold a deletion. So the store took all that it had missed at once.

**Fix.** Entries that were committed without a copy take from a room of their own, a third of the store's spare, and are dropped while that is used up. Their source sends them again. A copy that waits keeps no log for others.
After 30 s without room it goes on as if the others had cut their logs: it drops its rows, and takes a snapshot once that fits. So deletions still reach it.

Entries that reach their sender's commit always pass, so a follower that keeps up is never held, and equally full stores go on deleting. So do the control group's. A copy without two sound others that are a quorum keeps its rows, and goes on waiting.

**Options,** all *reasoned*. Holding back every entry would stop the deletions of stores that are all full. The room for snapshots ends at half the reserve, where leaders still move payloads, so a follower that is sent its entries late would fall out. Keeping the ration of a silent store would let a dead one refuse writes.

**Cost.** A waiting copy is sent one chunk again and again, for up to 30 s. An ordinary append pays one comparison.

**What failed.** At first a copy that its shard needed took all that it had missed, since the shard would otherwise stand still. A tester killed a second store for 50 s. The small one lasted long enough to commit that store's demotion, and then filled its disk. Nobody could promote the other when it came back, so half of the spaces stayed down, in 3 of 5 runs. 0.6.0 had served them all, since its small store died before the demotion. A restart of 3 s was enough to fill the disk too.
Now every copy waits. All spaces were served in 5 of 5 such runs. With the second store wiped (two runs) or restarted (one), all of about 6,000 confirmed writes were there in each, and the small store never restarted.

**What stays.** While a second store is away, the shards of a waiting copy stand still. A full disk would stop them too, and for longer.

**Tests.** `replica/tests/simulation/missed.rs`. On real processes the tester's case ended without a restart: with the store stopped, with it frozen, with writes that only replace, and with 210 MiB missed. The disk kept about 10 MiB free.
