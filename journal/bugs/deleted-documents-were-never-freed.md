# Deleted documents were never freed

**Found by** a tester of storage.

**How it showed.** Each ticket had an attachment of 100 KB and five small notes, and old attachments were deleted. With 128 MiB in all spaces, stores took 473 to 492 MiB of their 600, and refused every write for good.

**Cause.** A stack was merged whole only if a quarter of its rows were deletions, or its newer runs were large. A tombstone or a small value that hides a large row is neither. Once writes were refused, nothing asked for any merge.

**Fix.** A nearly full store [merges every stack in turn](../every-byte-takes-room.md#the-rule). The same load then had all 7,524 tickets taken.

**Cost.** Such rows are freed only once the store is nearly full, so writes are refused for some seconds each time.

**Test.** `a_store_that_is_short_of_room_frees_large_rows_that_few_small_ones_hide`.
