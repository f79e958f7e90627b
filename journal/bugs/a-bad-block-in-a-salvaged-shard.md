# A bad block in a salvaged shard

**Found by** a tester of the operator's tools, who lost three stores of four and salvaged one disk with flipped bits. One of its three parts is fixed.

## Sound shards got no third copy

With eight bad blocks, 15 to 23 groups of 25 lacked three copies, though only six were salvaged.

**Cause.** The repair of an only copy waits for no turn, but used its stores' turns up in every round. One that never ends kept all others waiting.

**Fix.** It takes turns only for its first 30 s. Giving it until its plan's deadline would have taken hours for a shard of 4 GiB. On real processes four groups were left short, of the six salvaged.

**Cost.** After 30 s, a sound only copy that is large shares its stores with other repairs and moves.

**Test.** `only_copies_that_cannot_be_read_keep_no_other_shard_…`.

## Open: writing the document anew does not mend the shard

Its copies and backups still fail, though the manual said that they would go on. A scan merges all files, and so reads the bad block beneath the new rows. `known_issue_a_bad_block_stops_scans_…` shows that on the real engine, with every row written anew.

No fix was built. The block's keys are lost with it, so nothing can tell that all its rows have been replaced. A scan that went past it could drop rows, or bring deleted ones back from older files, and hand that to new copies as sound. That needs a step in which the operator accepts the loss.

## Open: a block that the shard's opening meets

All the shard's spaces then get 503. A leader reads its spaces' headers in one scan, and gives up if that fails. `known_issue_one_unreadable_header_…` shows that. Which row the tester's block held was not looked into, and no fix was tried.
