# Disks that come back empty, old or damaged

## The problem

Raft assumes that a voter remembers its term, its vote and its log. A restored backup or a reverted volume
breaks that, and looks perfectly valid. In throw-away trials made before the first line, a wiped voter and a
lagging one elected a leader and lost a committed write, with both Rust libraries. In our simulator, letting a
restarted copy simply carry on fails 281 of 1,000 seeds.

## The protocol

Every start is treated as if the disk might be old. The copy stays out of Raft, asks all other voters for
their term, log and members, takes the highest term with its vote spent, and copies the best log from whoever
has it. `group/recover.rs` opens with the argument. The same path serves an empty disk, a new learner, a
follower that the log no longer reaches, and the repair of a damaged copy, so it runs all the time rather than
only in disasters.

## Options

Only the chosen ones were built. The others were reasoned about, and dropped for the counterexample given.

**Copy the best log, or only refuse to vote for a worse one?** Refusing needs no transfer outside Raft, and is
safe. But the best log may belong to a copy that cannot campaign: a learner that has not heard of its
promotion, or a voter that has applied its own demotion. Then nobody is electable. Every patch for that needed
another, so copies fetch entries and snapshots from any peer.

**Rejoin under a new id, or recover in place?** The first plan had a lost copy rejoin as a learner under a new
id. That takes a committed change of members. With one voter demoted and one of the other two wiped, no change
can commit, and the group would need an operator after a single bad disk. Recovering in place handles that
case, and is then enough for all cases: an empty disk is only the oldest one. A copy is therefore named by its
node. One that takes long is demoted like any silent voter, and promoted again.

**Drop a restarted peer's earlier messages?** Boot ids are random, so a late message from an earlier start
cannot be told from a new start, and a counter would live on the very disk in doubt. It is not needed. A copy
recovers to at least the leader's log, so every acknowledgement it ever gave that leader is true again. The
leader resets its view of the copy only so as to resend and report correctly.

**Stop asking a demoted voter at once?** The point of demotion is that the others can restart without the
silent one. But a voter that has not heard of its demotion can still win an election, with a vote that an old
disk then forgets. So demotion takes two entries, and the voter is asked until the second has committed. A
log that holds the second also knows that the first is committed, and no log without it can win.

**Take a damaged copy out at once?** If the same row is unreadable everywhere, that turns one lost document
into a lost shard. A damaged copy goes on working. Before it gives up its rows, the source reads its whole
snapshot once without sending it.

**Two empty disks of three** could also be recovered in place, from the third, but acknowledged writes might
be gone without a word. So a copy remembers that it started with nothing, and a majority of those waits for
the operator. Two *old* disks cannot be detected.

## A copy that only lags

One path for everything had a price: a follower that merely fell behind the leader's oldest entry also waited for every
voter, so two healthy copies could stall behind a dead one. It has forgotten nothing, and now goes on without the rest
after four rounds of probes, from any log that ends in its leader's term or later.

| Option | |
|---|---|
| Only the current leader's answer will do | The first idea, not built. With one voter dead, the leader has no quorum while its follower is out of Raft, and steps down. One interrupted snapshot would then have stalled the group again. |
| Any better log will do | Not built. A log that ends in an earlier term may replace entries that the leader has counted, and its next heartbeat would commit the wrong ones. |
| The first fit answer will do | Not built. That may be a follower's, and then nobody asks the leader to keep its log. |

Giving the shortcut to restarted copies too fails 18 of 600 seeds and seven scripted tests.

## Splits

The upper half starts on each copy that applies the split. It may skip recovery only if the split lies beyond
where the parent last recovered to; otherwise an earlier life of the disk may have voted in it. A copy that
skips the split with a snapshot gets the upper half by another, which waits until the parent has given up the
range. A copy whose log holds a committed split applies it before it drops its rows, because it may be one of
the two that have them.

## What the simulator found

A seed runs 3 to 5 nodes for a simulated minute, under crashes, pauses, one-way cuts, lost, doubled and late
messages, slow disks, moves, splits and handovers. One node at a time has its disk wiped, rolled back in whole
or in part, or made unreadable. It checks that all that is released is linearizable, then heals and demands
equal copies and no stray rows.

| Found in | Bug | Fix |
|---|---|---|
| 14 of 1,000 seeds | No entry can replay a group's founding. If all founders crashed before the engine's first flush, the group was gone. | Founding waits for a flush. |
| 2 of 6,000 | **Acknowledged writes lost.** A removed member lost its disk, and with it all trace of the group. Later another was restored to a time when the two were the group, and they rebuilt it beside the real one. | Answers carry the generation that the node's saved map names, and recovery waits to be shown it. |
| 2 of 6,000 | A copy that was removed before it applied a split counted as a lost disk in the upper half. One real loss then stopped that group. | Removal notes the splits it skips. |
| 1 of 25,000 | So did a copy that crashed with a split in the engine and nothing yet in the child's log. | At a start, the parent vouches for the child. |

The second is a flaw in the fault model as first stated. "One bad disk at a time" assumes that a disk gets
over being bad, and a node cannot recover a group that it does not know it was in. So a node has recovered only
once it also has a current map. That first defence had holes of its own: see [former members](former-members.md).

Two more failures, in 20,000 seeds, were the test's. It stopped adding a third copy once no row was unreadable,
although a copy in a group of two was still marked damaged. It now waits for both.

With those fixed, the fresh seeds 20,000 to 44,999 all pass, and release 38.8 million operations.

## Does it catch bugs?

Each of these was put in on purpose, run against seeds 0 to 999 and the scripted tests, and taken out.

| Bug | Seeds that fail | The first | A scripted test fails |
|---|---|---|---|
| Voting before recovery | 281 | 0 | yes |
| Recovering without catching up | 181 | 17 | yes |
| Acknowledging before the sync | 20 | 30 | yes |
| Trusting the child of a replayed split | 2 | 76 | yes |
| Releasing a read without confirming leadership | 2 | 845 | yes |
| Not spending the vote | 0 | | yes |
| Not asking a voter between the two steps of its demotion | 0 | | yes |

At first no seed caught the unconfirmed read. Deposed leaders were offered writes too, and their reads waited
behind those for ever. The last two bugs need an order of messages that random faults did not find, so their
tests deliver each message by script.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Operations: what a restart waits for**

An old disk looks like a current one. So a store notes its last write in a **marker**, a file with several names `/dev/shm/tidewell-NAME-…`, which no copy of the disk includes.

| After | The store's copies wait for |
|---|---|
| A restart of the process alone | A majority of their shard's copies. A copy that a recovery has left as the only voter waits as after a reboot. |
| The same, for most of the control group | **Every** store. One that was already known to be down, and had lost its votes, gets only 2 s, if any other store answers. |

Losing the marker is safe. To keep it, give a container a `/dev/shm` that outlives it, and leave systemd's `RemoveIPC` off. **Never roll a virtual machine back together with its memory**, since the store cannot always notice that.

**Operations: a stuck space**

| You see | Cause and remedy |
|---|---|
| `stuck`, and "no copy can read" | Mend a disk, or bring back a store whose copy is whole. Then retry what has failed with `load_failed`: see [below](../docs/recovery.md#unreadable-events-and-effects). |

**Operations: unreadable events and effects**

If a queued event or effect cannot be read, its space shows as stuck, and clients that wait for it get 503. After 30 s it is listed as a `load_failed` failure of the program `_malformed`, and those behind it go on. Its row stays on disk. Once that can be read, a retry runs the event or sends the effect. Until then a sender with `replyTo` gets no reply. A dismissal deletes the row and answers that sender with `load_failed`, or sends the row if it is a reply. While the row cannot be read, a dismissal needs `--force`, and nobody is answered.

If a space cannot read its record of the effects that it has taken from another, all that the other still holds for it fail in that way. **Some of those may have arrived**, so dismiss those that have, which answers nobody, and retry the others. If their sender is being deleted, such effects are given up, and their target lists that as a failure of `_lost`.

**Operations: a store that stays away**

If one store does not return from a shared loss of power, the others wait for it, and `tidewell status` names it and the command that helps. A shard also waits for a store that died while another had been silent for 8 s, even once that one is back. Start the missing store if you can, even with an empty folder. Otherwise ask any running node:

**Operations: a lost majority**

A shard, or the control group, waits if it has lost two of its three copies. Bring those stores back with their disks if you can, which loses nothing. Otherwise ask any running node:

- The command waits up to 30 s for the survivors to go on. Run it until it finds nothing more, and again if a store had only just started. It refuses if a named store answers, and takes nothing over while an unnamed one is silent, so start that one or name it too.

**Operations: a shard with no copy left**

- Repeat `cluster recover`, naming only the stores that are still lost. A shard that has all its copies back has gone on by itself.

`salvage` reports the damage that it knows of, but does not read every row. A shard with unreadable rows gets no further copy until they are readable or written anew.
