# What followers apply

With followers that applied nothing, an event had cost 16 µs less on the Raft threads and about 25 less in the background, or 15% in all. Two designs could get some of that.

## Late and in bulk

"Try followers that apply late and in bulk" has each follower apply five times a second, in place of at each tick. It was switched every 4 s within one run:
three nodes of three cores, `tidewell` at 9,000 events a second, six windows each way. Every answer was right.

| µs an event | Raft threads | Lanes | The median second's p99, ms |
|---|---|---|---|
| At each tick | 65.6 (61 to 69) | 246 | 19.3 |
| Five times a second | 65.0 (61 to 68) | 248 | 18.9 |

**It gains nothing, and was removed.** A follower's cost is for each row: unpacking, copying and indexing it. The buffers already drop what is written over.
What a batch costs is paid at each tick anyway, since every node also leads. A new leader would have had up to 200 ms of entries to apply first.

## As the leader's files

**This was not built,** so the trade-off is settled only on paper.

| A follower that takes | Saves of the 41 µs | Costs |
|---|---|---|
| Each new file | Applying and write-back: about 26 | 1 KB more for each follower and event, on links that carry 2.8 and should carry 1.8. Files must be cut by shard, which makes 24 times as many. |
| Merged files too | All | That again for each rewrite. |

Either way, a follower's state is as old as the leader's last file. That is up to 256 MiB of entries, and replaying 192 MiB takes 4 s, against 1.5 s for a failover.
Files of a second's writes would meet that, but a store would then get 16 new files a second. And one copy's damage would spread to the others, which now each compute their own.
