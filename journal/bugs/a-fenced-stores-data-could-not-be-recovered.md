# A shard could not be recovered from a fenced store's intact data

**Found by** a reading of the code; the manual warned of it.

**How it showed.** `cluster recover` fences every store that is named. If a shard's only copies were on those, and one of them came back whole, it exited at every start, and the shard stayed lost.

**Cause.** A fence is around a whole store, because its other copies and its map may be of a history that has forked.

**Fix.** `cluster salvage` deletes all of that from the stopped store's folder, keeps the shards that the operator names, and then lifts the fence. The store shows its own fence from then on, as one that started empty does, and
`cluster recover` takes those shards over. Doing this unasked was not built, since it deletes rows that an operator may want.

**What it cost.** One more command. The same may be lost as in any takeover.

**Test.** `a_shard_with_no_copy_left_comes_back_from_a_fenced_store_and_nothing_else_does`.

**A store that died between a split and its commit** was suspected of losing the upper half. It has no copy of that half, so `--keep` refuses its number before anything is deleted. The rows are in the lower half's copy. A takeover of that
applies the split, and a second run of `cluster recover` takes the upper half over. `a_takeover_from_a_store_that_died_in_a_split_keeps_both_halves` tries each moment.

## What no fix can mend

Stores that were named as lost but only cut off acknowledge writes until they first have contact.

Let A and B be cut off from C. In one run C has died, and in the other the operator has made C take over. A and B get the same messages in both, so they acknowledge in both or in neither. If in neither, no shard outlives the loss of one store.
So either one store can stop a shard, or a takeover needs the consent of a majority, and a takeover is for when there is none. The only one who knows the difference is the operator, so the command tells them to keep those stores off.

| Option | Verdict |
|---|---|
| A and B need a lease from C, and the takeover waits until it has run out | It works, and every shard then stops for good soon after one of its stores dies. Replacing C cannot lift that, since C would not hear of it. It also rests on clocks' rates. |
| The same, and the operator can lift it | Each death of a store then needs the operator in time. One who cannot reach A and B can still tell C to take over, while another lifts the lease. |
| A witness outside the shard must agree to a takeover, and to A and B going on | That is a fourth voter. If it is cut off with A and B, the case is the same. |
| Gateways and executors that know of the fence refuse A and B | Those that are cut off with them do not know of it. |
| Keep the writes at the first contact | Both sides may have answered on the same documents, so no order has both. The fenced folders are left as they are. |

`known_issue_stores_that_were_only_cut_off_acknowledge_writes_until_they_hear_of_a_takeover` shows it.
