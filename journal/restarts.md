# Restarts that need not wait

## The problem

[Recovery](recovery.md) treated every start as a possibly old disk, and asked all other voters. With one store dead, a restart of
another before the dead one's demotion stopped their shards for good: demoting takes a quorum, and the restarted copy was no part
of one. The only way on was `--accept-data-loss`, although nothing was lost. A loss of power from which one store did not return
ended the same way, and nothing said which store was awaited.

## What can prove a disk current

Something must remember how far the log had got, and must not be rolled back with it.

| Option | Outcome |
|---|---|
| A file written at a clean shutdown | Not built. A snapshot holds it too, and `kill -9` writes none. |
| The other copies' record of what this one acknowledged | Not built. The one that knows is the dead leader. |
| Shared memory, named after the kernel's boot id | Chosen. It costs two stores to a mapped page for each sync, and a stamp of under 50 bytes in each batch. |

The core sets the marker itself, where it learns of a sync and before it releases what waited for that. So no driver can get the
order wrong, and the simulators run the same lines.

Three simpler markers were dropped for a counterexample:

- **A counter across starts.** A batch may be synced and not yet marked. Two starts can then go on from the two versions of that
  disk, and give one number to different batches. So a place is a boot id and a number.
- **Only the last place.** A process that is killed between its first sync and its first mark would lose the proof, which a
  crash loop makes likely. Each stamp also names the marker that its start was proved by.
- **A place without a digest.** The log has many files, and a start drops a group's entries if they do not fit their outline. The
  last stamp survives both.

## The marker alone is not enough

Move a store's folder to another machine, run it there, lose that machine, and start the store on the first again. Its disk is
old, and the marker there agrees with it. A container with a `/dev/shm` of its own does the same. That is one old disk, which the
promise covers.

The start on the second machine had no marker, so it asked every voter. They now sync its **ticket** before they answer, and a
proved copy has its own ticket confirmed by a quorum. That costs no availability, since nothing is served without a quorum. Later
members may never have been asked, so the quorum is needed in every layout that anyone shows.

The first version gave the proof up at any later layout. All seeds and the tests with real processes passed, and yet it failed the very
case that it was built for: if the leader proposed the dead voter's demotion while the other was restarting, the group stopped for good. That
window is about a second of the eight. The proof now holds across two changes. The contenders of the layout between them include all
voters of the one before. A copy that was pulling a snapshot had the same gap, and now takes that up again.

One ticket for the whole store was the first plan. But a store that falls back to full recovery in one group would register its
ticket again, and so make its claims in all other groups good. Tickets are for each group.

## After a loss of power

No marker is left, and the survivors cannot know. If no disk was restored, any majority has every acknowledged write, so
`cluster resume` only excuses the named stores from the ordinary recovery. It forces no members, and no seq leaps.

- The stores are [fenced](fencing.md) first. If the operator's word is wrong, the missing store holds a committed log that
  contradicts the new one. A fence needs no control group, which a retirement does; that follows once the group is back.
- The word is tied to the boot id that the survey saw, so a late message cannot excuse a disk that was restored since.
- A fence cannot be undone, so the command does nothing unless every group can go on.
- A copy that is known to be old remembers that in its log. Otherwise a second restart would clear it of the suspicion.

## Does the simulator catch a wrong proof?

Each fault was put in on purpose, and taken out. Without one, all these seeds pass.

| Fault | Replica storms that fail, of 420 | First failing seed of the cluster's simulator | A scripted test fails |
|---|---|---|---|
| The marker's number is not compared | 6 | 17 | yes |
| The marker is set at only every 64th sync | 3 | 17 | yes |
| A missing marker counts as proof | 13 | 15 | yes |
| Tickets are not compared | 4 | 28 | yes |
| The digest is not compared | 0 | none in 400 | yes |

Neither simulator damages single files of a log, so the last needs its script.

## Measured

Three nodes of both roles on loopback, in an optimised test build. A hundred keyed posts a second went to 30 counters, open loop, and
waited for their results. Every count was right. Other work kept the 32 cores at a load average of 40 to 120. A dead store was a stopped process.

| Fault | Runs | Result |
|---|---|---|
| One store is dead, and 0.5 to 7.5 s later another is killed and started at once | 13 | Served again 0.25 to 1.49 s after the kill |
| The same, before the fixes for [a silent leader](silent-leader.md) were complete | 38 | 0.26 to 1.94 s, and once 3.43 s |
| Power loss of all, and one store stays away | 6 | The status names it 1.1 to 1.2 s after the start. Served again 2.8 to 3.0 s after the command began, of which its survey is 2 s. |

## What is left

- A copy whose group committed three changes of members without it [still waits](bugs/a-restart-in-a-split-waited-for-a-dead-voter.md) for all voters, unless another has voted throughout.
- A start replays the log since the last flush before it votes. With 435 MiB of log files one run served again in 0.6 s, but a
  replay of the full 256 MiB was not timed.
- A stuck disk now keeps a voter from answering another's first probe, since it must sync the ticket.
