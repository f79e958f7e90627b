# Snapshots that have no store in common come back as two clusters

**Found by** the work on [writes that vanished after a restore](writes-after-a-restore-vanished.md). It is open.

**How it shows.** Three stores are snapshotted, and then replaced by three others, which are snapshotted too. All six are put back, and the later three are not emptied as the manual's third step asks. Each side then acknowledges writes.

**Why no fix is possible.** The early side's disks are, byte for byte, what a loss of power at the time of their snapshots would have left. They name none of the later stores, and until one of those calls, which may take any time, they get the same messages too. After a loss of power the cluster must go on once all its stores are back, so they go on here. The later side's disks are likewise those of a loss of power after the last retirement. It cannot wait for the retired stores, since those are normally gone for good. So each side must serve, and only the operator knows that there are two.

| Option | Verdict |
|---|---|
| The later side seeks out retired stores and fences them, as after `cluster recover` | The early side acknowledges writes until that contact, and the fence then loses them. Two clusters at least keep both sets. |
| Ask for the operator's word after each loss of all power | The cluster would no longer come back unaided, and the early side could name no missing store in its question. |
| One founder can never retire, so all snapshots have a store in common | Its machine dies one day too. Its empty successor must then be believed, and which side it joins depends on who calls first. |
| A retired store erases or marks its folder | Its snapshot is from before that. |
| Refuse disks whose last write is long ago | A long outage looks the same, and all stores can be replaced within a minute. |
| Keep the membership outside the stores' folders | Whatever keeps it must not be restored, and must be up after each outage. That is another replicated service. |

One store in common is enough: the roll call then hears of the later members, and waits for them.

**Test.** `known_issue_snapshots_that_have_no_store_in_common_come_back_as_two_clusters`.
