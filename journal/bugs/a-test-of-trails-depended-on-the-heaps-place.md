# A test of trails depended on where the heap lay

**Found by** a run of the whole suite. Alone, `the_entries_of_a_hash_table_and_the_items_of_a_queue_are_found` then failed 1,087 times in 9,000.

**Cause.** [A trail](../trails.md) leaves out addresses within 128 MiB of the program's constants. The test's queue had a small block from the C library's first heap, which Linux puts at a random distance from the program. In the five failures that we printed, it was 20 to 127 MiB away.
A node is not affected, since its allocator maps all of its memory.

**Fix.** The test's queue is so large that the C library maps it too. Its demands are the same.
