# An only copy could lose its last writes unnoticed

**Found by** a review of what the guarantees left out. After a loss of power, damage to the writes of the last 10 to 100 ms passed for a torn end.

**Cause.** The note of syncs [reached the disk late](../torn-or-damaged.md#the-window-that-stays), by choice.

**Fix.** While a store is any group's only voter, each write of its log waits for the note's sync. The damage then stops the start, as any other does. Each commit of such a store takes two syncs: an earlier trial outside the product measured a median of 647 µs against 302. Stores with other copies pay nothing.

**Test.** `an_only_copy_confirms_no_write_before_the_note_of_it_is_synced`.
