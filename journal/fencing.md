# Fencing the stores that were named as lost

## The problem

`cluster recover` refuses if a lost store answers, but a stalled one does not answer. Two of them woke up as a majority of
their old groups, the control group included, and acknowledged writes that the recovered cluster never saw. A copy learns
of its removal only when it has no leader and asks around, and these had a leader.

## The first design, up to 0.3.0

The first three were reasoned about, and not built.

| Option | Outcome |
|---|---|
| Fence each copy: the heir shows its new layout to the old members | It heals unaided. But the old side has a controller too, which splits shards and hands out maps, and the groups that it makes have no heir. It also deletes the rows that an operator may want to look at. |
| Retire the lost stores as part of the recovery | It needs the control group, which may be the very group that is being recovered. The name could not be used again. |
| Give the recovered cluster a new id | Every sound node that missed the change would be locked out too. |
| Fence the whole store, in the handshake | Chosen. One check covers Raft, calls, feeds and maps, and needs no control group. |

The price: a shard whose only copies are on fenced stores stays lost when they wake, until [the operator salvages it](bugs/a-fenced-stores-data-could-not-be-recovered.md). Their folders are not touched.

### Telling the old store from a new one under its name

A disk has no identity, and a clock cannot be used. But a store that meets its fence either is empty or stops for good. So a
running store that shows its own fence was empty at the time, and may stay. Each fence has a random stamp, since the same name can
be lost twice.

### Wrong guesses

- **That the fence need not be saved**, since a restarted copy waits for all voters. The old side demotes the silent survivor
  within seconds, and then needs nobody.
- **That a peer which has shown itself as empty need not be sought.** An open link is judged again by the badge of its handshake,
  which may date from before the founding. Only a badge that holds the fence ends the search.

## Fences made by the heir

The node that ran the survey made the fence, around the whole store, and every node was believed. So a fence could exist
without a takeover, and outlast one. [One that spread late](bugs/a-recovery-ran-twice-and-fenced-a-store-again.md) stopped stores
that had since started empty, and [an executor's](bugs/an-executor-fences-restored-stores.md) stopped restored stores. Both files
say that no fix is left. They had looked only at the store's rule, and not at who makes a fence and what it says.

Now the heir saves it, as the last step before it writes its new members, and it names the hashes taken over. A handshake comes before any
data, so whoever has a copy from the heir's history heard of the fence first. A named store that holds a copy there *when it first hears* has it from
another history, and stops. Any other takes the fence in. How late the fence comes no longer matters.

Options marked *reasoned* were dropped for the counterexample, and not built.

| Question | Option | Verdict |
|---|---|---|
| Which copies are from before? | Those of the store's incarnation that the heir knows (*reasoned*) | A lagging survivor knows only an older one. |
| | Those below the takeover's generation (*reasoned*) | A survivor that is restored and takes over again reaches the same generation. Stores that followed its first takeover would go on beside it. |
| | Those held when the store first hears of the fence's random stamp | Chosen. |
| When is it made? | When the order arrives (*reasoned*) | A late order is called off, and its fence would stop a store that was refilled meanwhile. |
| | In the group's record (*reasoned*) | Atomic, but it must outlast that copy and a corrupt state, so the map and the label would need it anyway. |
| | Saved with those, just before the record | Chosen. A crash between the two leaves a fence around a group that is [halted](bugs/an-emptied-store-formed-a-majority-beside-a-slow-heir.md). |
| Who judges the copies? | Both ends, from ranges in the badge (*reasoned*) | Every move would renew links. |
| | The store itself. Others refuse it until it shows the fence | Chosen. A harmless store loses its links for one handshake. |
| `cluster resume` has no heir | Each voter that goes on fences the groups in which it waited for the store | Chosen. |
| Nor has a roll call that does without a store | The store that ends it makes the fence (*reasoned*) | It may crash, another's census is used, and its fence spreads late again. |
| | The controller commits the fence in the map, with the census | Chosen. All get the same, or there is none. At first it did so also after a takeover of the control group. That second fence came 3 s late, and stopped a salvaged store in 3 of 5 tests. |
| What is a copy of the control group? | Any map (*reasoned*) | An emptied store gets one from any survivor, before a slow heir has made its fence. |
| | Also the group's rows and log | Built. In 5 of 300 seeds an emptied store was refilled between a census and its commit, and then stopped. |
| | Whatever it had at its start, or a map with which a controller has admitted it | Built. An emptied store that restarted before a slow heir had told it was stopped, and had to be emptied again. |
| | The same, but `map` remembers that its store started empty and has not been admitted | Chosen. That mark is cleared and saved before the store is ready, and a founder's first map never has it. |
| An executor's fence | Executors keep none (*reasoned*) | They would send writes to woken stores that cannot reach the heir. |
| | It pauses the store (*reasoned*) | After a restore the others wait for that store, so nobody could ever refute the fence. |
| | It only refuses the link, and is dropped once an admitted store lacks it | Built. With no restore at all, a store that had stalled with the named ones lacked it too. The executor then read an old value after the new one, and acknowledged writes. |
| | The same, but only on the word of a store that has shown the fence before | Chosen. |
| An heir is cut off, is named as lost itself, and returns | Believe it (*reasoned*) | Its fence stops the stores that have followed the second heir. |
| | Believe no store that is itself kept out | Built. An heir died, a named store's disk turned up and took over, and the first returned. Both acknowledged writes for good, in full contact. |
| | Stop both, as 0.3.0 did | Safe, but it takes down the cluster that the operator meant to keep. |
| | Believe it only if it has later fences around the heirs that fenced it | Chosen. "Later" is by the heirs' clocks. A wrong one picks the other side, and one side still stops with its folders whole. |
| Each heir fences each named store | Show every pair in the handshake | Built. 48 stores that lost 32 made 512 fences of about 200 bytes. So 150 that lose 100 would pass a greeting's 1 MiB, and never link again. |
| | Show each set of named stores once | Chosen. 200 heirs and 200 stores take under 64 KiB. |
| | Store them so too | Chosen. For 16 heirs and 32 stores, `LABEL` fell from 105 KB to under 8 KiB and `map` from 20 KB to under 4 KiB. Memory still holds every pair. |
| | Drop a fence once its store has taken it in (*reasoned*) | The store's old disk may turn up at any later time. |
| The last store of a shard with no copy is named alone | No fence, as there is no heir | Built. The timekeepers know lost stores only by their fences, so its clock went on counting. |
| | The control group's stores make a fence on no ground | Chosen. It stops nobody, so it may come late. |

A shard with no copy left has no heir, and no fence on its ground: nothing has forked, and [a copy keeps its rows](bugs/a-salvaged-store-deleted-a-split-off-shards-last-rows.md)
until it has seen later ones. So such a store needs a salvage only if it also holds something that was taken over. Earlier releases' fences cover everything, as they did.

**Costs.** A lost store that meets only executors is refused, and not stopped. Each batch of takeovers renews the links, where a recovery did so once.

## What cannot be had

Stores that hear from nobody cannot know. They look to themselves like a majority that has lost one node, and that must go on serving.
Even with the network whole, a request that waits in a stalled store's socket races the handshake that waits beside it. So the
command tells the operator to keep them off.

Stores that were cut off together with the lost ones and not named are not fenced. If the old side has moved a majority of a
group's copies onto them, that group goes on.

If such a store has heard of a cut-off heir's fence, and another heir has taken the same group over, it brings that fence back when the cut ends.
The group then has two histories that each gave up the other's stores, and a named store that follows either is stopped.

## The rules in 0.4.0

`cluster recover` goes to any running node; the control group is not needed, and is recovered in the same way. One survivor of each
stranded group takes over with the best log among the survivors, and its spaces get new leases. The command
refuses if a store named as lost answers, and leaves a group alone while a member that was not named is silent. A group that comes back by itself during a run may be listed, but loses nothing. Run it until it finds nothing more,
since a shard that was splitting, or whose survivor restarts meanwhile, can take two runs. A run in the first seconds after a store's start may miss what that store waits for, so repeat it then too.

The same is lost as in [a restore](../docs/snapshots.md#what-is-lost), and everything later keeps the promises. The seqs and versions of those spaces
leap past the next multiple of 2^44, so none that a client has seen is given out again, and watchers go on by themselves.

A survivor saves a **fence** before it takes over. That names the lost stores and what was taken over, and the recovered stores keep dialling them with it.
A named store that holds a copy of any of that exits at the first contact and at every later start, and its folder is left as it is. If the control group was taken over, or had to [do without it](../docs/recovery.md#a-store-that-stays-away), any data counts.
Otherwise, as with an empty folder, it joins under its old name, unless it was retired. An executor refuses a fenced store, but does not stop it.
Afterwards add stores until three machines have one, and retire the lost ones with `tidewell cluster remove`. While fewer than half of the machines with a store run, [the time is in doubt](../docs/time.md).

In each handshake both ends show a **badge** (`control/badge.rs`): their cluster's id, and the fences that they know around stores which were named as lost.
The heir of a group makes its fence, and a handshake comes before any data. So a named store that already holds a copy when it hears of the fence has it from another history, and stops (`control/member/fencing.rs`).

If a salvaged store died before or during a shard's split, the new shard's rows are still in its copy of the old one. `cluster salvage` then says that it has no whole copy of the new shard, and changes nothing. Keep the old shard, and `cluster recover` brings the new one back from it. The store keeps that copy until `cluster recover` has used it, or has found a leader for all of its spaces.
If such a store is not fenced, it keeps its copy of the old shard, and is not ready, for as long as no running store has the new one.
