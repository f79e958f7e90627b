# Cheaper reads of the state's files

## The problem

On one node with 9,000 spaces and [an aged state](an-aged-cluster.md), a third of all samples were in RocksDB's `Get`: for keys, marks, counters, programs and documents. Of those 32 points, filters took 13.6, the kernel's reads 6.7, putting blocks into the cache 3.5, finding them there 2.5, and allocating 1.5.

The roofline for a row in the kernel's cache is about 6 µs: one read of 3 KB, LZ4 for 8 KB, and a few misses of the processor's cache. That is an estimate.

## Method

A small program opened that state (7.5 GB, five runs in most stacks) once for each variant, each with the default cache of 110 MiB. Three threads took the variants in turn, 200 reads at a time, and touched 190 KB of other memory before each read.
Sources were drawn by Zipf and targets evenly, as in `tidewell`. Thirteen files of 600,000 keys were added to the first level, to make sixteen. Reads over 170 µs were left out as preempted. Cells are mean µs, from one run on a crowded machine.

| Each on top of the last | A mark | A counter | A document | An absent mark |
|---|---|---|---|---|
| Before | 37.6 | 31.6 | 33.2 | 27.9 |
| **New files' filters and indexes are pinned** | 35.2 | 29.3 | 30.7 | 25.3 |
| **Their lines are fetched together** | 32.7 | 26.7 | 28.1 | 22.9 |
| **A full cache takes only a block that comes twice** | 26.8 | 22.7 | 23.6 | 19.6 |
| A table of fixed size for the cache | 25.2 | 21.2 | 22.0 | 18.3 |

With three files in the first level, the first two gained nothing, and the third took a mark from 26.3 to 20.6.

- **Pinning** was meant to be on. RocksDB's switch holds only for files up to a size, and the node's profile showed the look-ups. The program had none pinned before, so its first row may overstate that gain.
- **Fetching ahead** knows where RocksDB's Bloom filter puts a key, and needs two of its inner headers. If a later RocksDB changes that, only the gain is lost.
- **The doorkeeper** remembers one turned-away block for 16 KiB of cache. A quarter of that did as well. A block that is read once now stays in memory that is still in the processor's cache, and evicts nothing. One that is read often costs a second read.

In a new cluster on one node, loads of documents on lanes went from 14.4% of all samples to 11.5%, in one run each.

## Partners in a filter

A space [lists its partners](rules-in-place.md), so that a first meeting costs no read at either end. The list took 12 bytes a partner, and once memory was short it was given up for good from 341 on. At 50,000 events a second a space gets there in under four minutes.
By count, three in five effects of a run of thirty minutes are first meetings, so that is half a read of an absent row for each event.

The list is now a filter of 5 to 20 bits a partner, which is read anew at four times the size when it is outgrown. In a test with 48 KiB for the shard, 3,000 new partners cost under a fifth of their 6,000 reads.
**No cluster was run for long enough to show that gain.** It does nothing where all pairs have met, and a few new partners in a hundred now cost a read.

Three faults were planted: a list that is trusted while it is read, one that misses new rows, and one that misses the rows of the edit that begins it. The tests then there caught only the second, since a wrong mark and a wrong counter cancelled out in their count of rows. Two new ones catch all three.

## Not taken

| Option | |
|---|---|
| The fixed table | 1.5 µs a read. But it is allocated at the start, and the pinned indexes of a thousand files would fill a small one. |
| No filter in the last level | No gain for marks, 1.6 µs for a document, and 7 more for an absent row. |
| Mapped filters | Not built. A page that the disk cannot read would end the process, and one without its checksum could call a used key new. |
| A reader of RocksDB's files of our own | Not built. It could near the roofline, but doubles the code that must be right. |

## What stands in the way

The profile of what is left is flat: LZ4 7%, the kernel's copy 6%, comparing keys 6%, the indexes' restart points 5%. Each new file still costs a read about 0.45 µs in RocksDB's own structures, and each run below about 2.5. Only fewer files to ask, or our own reader, would change that.
