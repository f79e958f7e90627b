# A shard could not be recovered from a fenced store's intact data

**Found by** a reading of the code; the manual warned of it.

**How it showed.** `cluster recover` fences every store that is named. If a shard's only copies were on those, and one of them came back whole, it exited at every start, and the shard stayed lost.

**Cause.** A fence is around a whole store, because its other copies and its map may be of a history that has forked.

**Fix.** `cluster salvage` deletes all of that from the stopped store's folder, keeps the shards that the operator names, and then lifts the fence. The store shows its own fence from then on, as one that started empty does, and
`cluster recover` takes those shards over. Doing this unasked was not built, since it deletes rows that an operator may want.

**What it cost.** One more command. The same may be lost as in any takeover.

**Test.** `a_shard_with_no_copy_left_comes_back_from_a_fenced_store_and_nothing_else_does`.

## What no fix can mend

Stores that were named as lost but only cut off acknowledge writes until they first have contact. Two of three that cannot reach the third are in the same state whether that one has died or has taken over, and in the first case they
must go on. A lease from the third would stop every shard that loses one copy. So the command tells the operator to keep them off.
`known_issue_stores_that_were_only_cut_off_acknowledge_writes_until_they_hear_of_a_takeover` shows it.
