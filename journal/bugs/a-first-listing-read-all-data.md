# A first listing read all data

**Known** since [listings waited for counts](faults-at-the-edges.md), and seen on real machines: a first `tidewell spaces` took minutes, and listed a space of over 200 MB too small.

**Cause.** Each space that had no recent count got one on its lane, at 2 MiB in 30 ms for each shard whatever the load, and its line waited up to 3 s for that. A reader then scanned up to 2 MiB of every space again, also in later listings.

**Fix.** No listing waits. A reader scans 64 KiB of each of the space's tables. If there is more, it shows the last count, unless the space has written more than that since. Then it estimates the rest: the buffers' rows as they are, and RocksDB's approximate size of the files' part, scaled as the sample's is. That allows for compression and for replaced versions. The result is held below the bytes ever written. Exact counts follow in steps of 256 KiB, at the pace of other long chores.

One node on two cores, in a debug build, listed 20,003 spaces of mostly 400 rows in 3.8 s, and again in 3.7 s. Writes to other spaces took up to 22 ms meanwhile, and up to 9 ms before. With 16 spaces measured at once in place of 64, it took 6.0 s, and 12.5 s when the machine was more crowded. The old code took 15 s in such a crowd, and listed the space of 300,000 rows with 25 MB. So this test is too small to show the minutes, which need spaces of over 1 MiB.

| A space of rows of about 214 bytes | First listed with |
|---|---|
| 400 | 0.074 to 0.081 MB |
| 20,000 | 4.2 MB |
| 300,000 | 59 to 63 MB |
| 50,000, each written six times | 10.7 MB |

**Not chosen.** The bytes ever written are free, but far too many for a space that overwrites. Counting as spaces grow would cost every event. Both are by reasoning.

**Cost.** A space with over 64 KiB in a table may show an estimate, where one of up to 2 MiB was exact. It can be far off if the space's first rows compress unlike its others. Limits still go by counts alone.

**Tests.** `a_first_listing_waits_for_no_count_and_those_follow_at_a_trickle`, `the_first_listing_of_a_large_space_shows_what_it_holds_…`.
