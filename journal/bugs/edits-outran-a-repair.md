# Edits outran a repair

**Found by** a tester of disks. Under small edits of large documents, an emptied store fetched one shard eight times in 80 s.

**Cause.** The brake on writers counted packed bytes, and the log that is kept for a copy counted unpacked ones.

**Fix.** Both count unpacked bytes, so such edits slow down much more during a repair that lags.

**It came back** once the log held whole documents, as a twin that whole writes had always had. The brake let go when the snapshot ended, while the copy still lacked three times as much log.
Now it stays on while that copy takes entries, and writers get a quarter of their bytes. Letting go after a second without progress, as during the snapshot, still cost a second and a third snapshot.

**Cost.** If such a copy dies, writers wait for up to 5 s.

**The copy still stalled,** and the repair took 102 s. A count at the link showed it full, with two thirds of its bytes wasted. raft-rs allows 32 appends in flight whatever their size, and adds one for each heartbeat.
With entries of 2 MiB that overfills the link's queue, and all that follows a dropped append is rejected and sent again. Now a follower that lags has about 8 MiB in flight, and an answer to a heartbeat repeats only what was sent before that heartbeat.
The brake also let go when one chunk took over 0.9 s, and the log was cut after 4.5 s. Both now hold for up to 30 s while the link is busy.
And each probe of a recovering copy made the leader send its next entry, so on a slow link the answers came too late, and the copy began again for ever. A large entry now waits until the copy answers a heartbeat.
The repair then took 79 s, most of it for a backlog of nearly five times the shard. So a copy now hurries at a third of the log that may be kept, and writers are slowed at half of it, in place of two thirds.

**Logging a row whole only once after each checkpoint** would save the bytes, but is not as sound. Copies flush at different times, and one that has just taken a snapshot has no log before it. So a delta can still find its only base in a bad block.

**Test.** `a_repair_beside_large_writes_that_outrun_its_link_ends_and_sends_each_entry_once`. It replaces one that passed without the fix.
