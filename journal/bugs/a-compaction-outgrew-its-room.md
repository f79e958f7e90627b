# A compaction outgrew its room

Two tests fill a real engine on a pretended disk of 50 MB, and sample the size of its files. In two runs of all checks, the files reached 52 MB.

**Cause.** The store keeps room for a compaction of RocksDB's first level with its base level. As the state grows, RocksDB adds an empty base level above the old one, and the estimate then fell
from about 18 MB to under 8. So the store took 6.5 MB more. But RocksDB can drop that empty level again, and the new file then met the old base's 14 MB.
Listings of the files showed that compaction. The levels are inferred from it, and from the fix's effect.

**Fix.** An empty base level that may be dropped does not count, so the one below it does. Four copies side by side on a disk failed 3 of 12 runs before, and 0 of 24 after.

**Review.** RocksDB keeps an empty base level only while the next one's target exceeds the size of a level, 20 files. The estimate discounts it up to 50 files, so it also holds when more free disk doubles that size.
`the_room_for_compactions_is_enough_if_an_empty_level_is_dropped` shows the level come and go.

**Wrong guesses.**
- That a crowded machine caused it. Eighty runs side by side passed, as did 36 in memory. Moving the test to a quieter moment did not help.
- That the new file sank too deep. Shielding every oversized file made 12 of 24 runs fail.

**No room for 30 s.** That was the tests' limit, and one met it in 2 of 41 runs at load averages near 200, with 36 MB written. Both had met it once before the fix, with 21 and 22 MB.
In a run beside a hundred busy loops, the wait passed 77 s. All that time a compaction waited for a core or the disk, with 2% of a core or less, while the files changed and the claim fell. Its thread gives way by design, so the limit was one of speed.
A wait now fails once the files have stood still for 30 s, or have changed 1,500 times, which is as often as the former 30 s looked. So a stall and endless compactions still fail.
