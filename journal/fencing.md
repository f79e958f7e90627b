# Fencing the stores that were named as lost

## The problem

`cluster recover` refuses if a lost store answers, but a stalled one does not answer. Two of them woke up as a majority of
their old groups, the control group included, and acknowledged writes that the recovered cluster never saw. A copy learns
of its removal only when it has no leader and asks around, and these had a leader.

## Options

The first three were reasoned about, and not built.

| Option | Outcome |
|---|---|
| Fence each copy: the heir shows its new layout to the old members | It heals unaided. But the old side has a controller too, which splits shards and hands out maps, and the groups that it makes have no heir. It also deletes the rows that an operator may want to look at. |
| Retire the lost stores as part of the recovery | It needs the control group, which may be the very group that is being recovered. The name could not be used again. |
| Give the recovered cluster a new id | Every sound node that missed the change would be locked out too. |
| Fence the whole store, in the handshake | Chosen. One check covers Raft, calls, feeds and maps, and needs no control group. |

The price: a shard whose only copies are on fenced stores stays lost when they wake, until [the operator salvages it](bugs/a-fenced-stores-data-could-not-be-recovered.md). Their folders are not touched.

## Telling the old store from a new one under its name

A disk has no identity, and a clock cannot be used. But a store that meets its fence either is empty or stops for good. So a
running store that shows its own fence was empty at the time, and may stay. Each fence has a random stamp, since the same name can
be lost twice.

## Wrong guesses

- **That the fence need not be saved**, since a restarted copy waits for all voters. The old side demotes the silent survivor
  within seconds, and then needs nobody.
- **That a peer which has shown itself as empty need not be sought.** An open link is judged again by the badge of its handshake,
  which may date from before the founding. Only a badge that holds the fence ends the search.

## What cannot be had

Stores that hear from nobody cannot know. They look to themselves like a majority that has lost one node, and that must go on serving.
Even with the network whole, a request that waits in a stalled store's socket races the handshake that waits beside it. So the
command tells the operator to keep them off.

Stores that were cut off together with the lost ones and not named are not fenced. If the old side has moved a majority of a
group's copies onto them, that group goes on.
