# Restores from snapshots

With six stores copied 300 ms apart under load and then put back, 412 effects of new events vanished with no failure, and
1,995 event ids were given out again. So were UUIDs and requests' keys, which come from the id. Executors that kept running
ignored their new leases, whose epochs were lower than those they held, and watchers kept the lost values.

All of these were counters, and a restored disk counts again. [Eras](outbox.md#after-a-loss-of-data) did not help, since nobody
declares a restore. Options marked *reasoned* were not built.

Later work closed the gaps that this page leaves: see [the roll call](bugs/writes-after-a-restore-vanished.md) and
[eras](bugs/versions-recurred-after-a-restore.md).

## What tells two histories apart

| Option | Verdict |
|---|---|
| The Raft term (*reasoned*) | Two restores of one snapshot reach the same term. |
| The wall clock (*reasoned*) | No safety argument may use one, and a restored machine's is often wrong. |
| A random id for each event (*reasoned*) | 16 bytes in each key and outcome, an index to find a pending event, and nothing for leases or effects. |
| A random value for each leadership | Chosen. A restore always ends the leadership. |

It has 5 bytes, since it has only to differ from the leaderships that one shard has lost: a thousand lost and a thousand new ones
collide once in a million times, and must then also meet at one seq. It adds 5 bytes to a key's row and 5 to an outcome's key.
Zero stands for format 1, and is left out of keys and of an id's text, so old ids and their random numbers stay as they were.

## Leases

| Option | Verdict |
|---|---|
| Renew leases only after a restart (*reasoned*) | A follower that lagged and kept running can lead after the other two were restored. |
| Keep the lease, and compare seqs (*reasoned*) | New posts can carry the store past the holder's seq before the two speak. |
| Keep the lease, and put the lineage of leaderships in each feed, load and wave (*reasoned*) | Sound, and keeps the cache warm, but adds a check to every message of a holder. |
| A lease ends with its leadership | Chosen. The epoch holds the leadership, so every existing check of the epoch is the fence. |

The cost is a cold cache for a shard's spaces after each change of leader, as after an executor's death. It was not measured.
Epochs of two leaderships have no order, so an executor that hears of a second one asks the store whether its own still stands.
Letting the higher number win looked enough, and is not: a late feed from the lost history would close a good space, which would
then open again under the same epoch with its last wave still in flight.

## Effects

| Option | Verdict |
|---|---|
| A mark for each source and leadership (*reasoned*) | Exact, and the simplest. But no mark can ever be deleted, since a late duplicate of a forgotten leadership looks like a new row. |
| Only the last few such marks (*reasoned*) | Doubles an effect after a long pause, with no restore at all. |
| The drainer decides that a mark is from a lost history (*reasoned*) | A replaced holder that loads from a replaced leader would decide the same of a true mark. |
| Rows form a chain, and the source's leader mends it | Chosen. |

Each row names the one before, as in Raft's log matching, and the target takes only the row that follows its mark. If none does, the
holder shows the mark to its own leader, whose answer is confirmed by a quorum and names the next row. That delivery is a
compare-and-swap on the mark, which never recurs, so a late copy does nothing. The mark also keeps the last number of three earlier
leaderships. Safety for new rows does not rest on those: they only keep rows that the restore brought back from being applied again.
A trim names its row's leadership too, or a late one from the lost history would delete new rows.

This replaced the leaps of epochs and outbox numbers. Eras remain for seqs alone, because a takeover promises not to repeat them.

## Noticing

A replaced leader sees its successor's work as evidence of a rollback. So the report is an edit, and the log line and the metric are
held until that commits. A holder's seq is compared with the seq at which the leadership began, not the present one, which new posts
may have carried past it.

## What the tests found

| Finding | Outcome |
|---|---|
| A malformed event's stand-in cannot know the leadership in its id, so its poster could not find the outcome. | A look-up falls back to the id without one. |
| In 7 of 300 seeds an answer quoted a secret. Lost attempts had carried it, and the restored store had no record of them. | Lost by nature, and documented. The simulated server [forgets those attempts](bugs/an-answer-shows-a-secret-that-a-restore-has-lost.md). |
| A running node refuses routes older than the one it knows, so it may never find a restored shard (from reading the code). | A call that keeps being redirected tries the leader that the redirect names. |
| A map that is newer than all copies of a group stops their recovery for good (from reading the code). | Going on unasked would weaken the [guard against former members](former-members.md). The stores log it, and `cluster recover` takes the group over. A lost split has no remedy. |
| The test of that remedy repeated `cluster recover` at once. The second survey saw the groups before the first takeover was done, and took healthy groups over again. | The order names the generation that was surveyed, and an heir that has leapt since ignores it. |

## A map from the lost history

In one seed a store was emptied just after a restore, and fetched its map from an executor that had kept running. That map had member
changes which the restore had undone. The store told the others of those generations, and three groups waited for the operator.
A node that only executes now gives no map to a store that it knows, which gets one from another store. This closes the path that
was seen. Maps still have no lineage, so an executor that relays in a large fleet can pass a lost one on.

## The rules in 0.4.0

Nothing serves until [every store has been heard](../docs/operations.md#what-a-restart-waits-for), and `tidewell status` names those that have not.
Only a control group that has lost nothing goes on at once, if most of its stores have written nothing since their snapshots.
If copies moved or shards split between the snapshots, the later state counts:

| If | Then |
|---|---|
| A store was retired between the snapshots | Start it too, since it may be the only one that knows. It exits as retired once the control group is back. Its folder stays, with every copy of which it has seen no newer one. |
| The later members have a majority of their copies | They go on, and the former members drop theirs. |
| They do not, or a split is in no copy | The shard waits, and its older copies are kept. Its stores log `every copy is older than the map`, or are not ready. Run [`tidewell cluster recover`](../docs/recovery.md#a-lost-majority) without `--lost`, until it finds nothing more. Each shard goes on from the newest copy of its spaces, even one from before a split. |
| A store was fenced between the snapshots, and its own is from before that | It stays fenced, and exits. To undo a recovery, all snapshots must be from before it. |
| A store exits as `named as lost`, though all snapshots are from before that | A store that knew of the fence kept running, or kept its folder. Do not empty or retire the one that exits. Restore all stores again. |
| An executor logs that it refuses a store which was `named as lost` | It remembers a [fence](../docs/recovery.md#a-lost-majority) that the restore has undone. It drops that once a store that had the fence too is ready without it, or when it is restarted. |
| A store was down when the others' snapshots were taken, has a later snapshot, and starts more than 2 s after them | It exits, and asks for an empty folder. |

### What is lost

Each shard goes back to a moment of its own, so work that was under way between the first snapshot and the restore may be cut anywhere.

| If this is lost | Then |
|---|---|
| An acknowledged event, write or idempotency key | It never happened, and a retry runs again under a new id. The lost id answers 404. |
| A wave whose effects were delivered | Its events run again, and their effects and requests are sent again under new ids. |
| The acceptance of an effect that its source has since deleted | That effect is gone. In each era a space asks its targets whether they lack any, and so lists a failure of the program `_lost`, with the numbers `{ first, last }` as its payload. It can only be dismissed. |
| The deletion of an effect that was delivered | It is not applied again. |
| A secret's value, or the record that a request carried it | An answer that quotes that value is not redacted. |

### What holds afterwards

| | |
|---|---|
| Event ids, requests' `Idempotency-Key`s, random numbers and UUIDs | None is given out again, however often the same snapshots are restored. |
| Effects | Each new one is applied exactly once, in order. |
| Executors | They drop what they held, and serve again. |
| Watches | They show the restored state within seconds, or end if that is another [tenant's](../docs/spaces.md#tenants). |
| Seqs, and so versions | None is given out again, so a condition on a lost version gets 412. Each space's seq leaps by 2^32 and a random 40 bits, as it does after a loss of power. |

### How a rollback is reported

No disk can tell that it is old, so a rollback is noticed only when someone remembers more:

- an executor that kept running has seen a later seq of the space,
- a node that kept running has shown a watcher a later seq, or
- another space has taken effects that this one never sent, or has deleted effects that this one never took.

The space's leader then logs the error `the space has been rolled back` with that evidence, and counts it in
`tidewell_store_rollbacks_noticed_total`. `GET S` shows the time as `rollbackNoticedAt` from then on, and so do `tidewell status --space` and the console.
The space's seq leaps by a further 2^32, past the lost ones. If all nodes were stopped and all snapshots are of one moment, nothing is noticed, and the promises hold all the same.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Restoring stores from disk snapshots: how to do it**

- Start all stores, even one that was retired between the snapshots. The cluster waits for each, and `tidewell status` names the missing ones.

| If | Then |
|---|---|
| An executor refuses a store as `named as lost` | That ends once the stores are ready, or when you restart the executor. |
| A store exits and asks for an empty folder | Give it one. It was down during the others' snapshots, and they have gone on without it. |

**Restoring stores from disk snapshots: what is lost**

| If this is lost | Then |
|---|---|
| A secret, or the record that a request carried it | An answer could quote it, so waiting requests with secrets get replies without headers or body. |
