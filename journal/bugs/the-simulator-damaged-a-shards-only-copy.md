# The simulator damaged a shard's only copy

Found by the simulator, with `--strained --seed 7200259` at 86ba9a5. A shard never came back after a restore.

**Cause.** The snapshots had its copies at entries 93, 138 and 178, and the newest one's log no longer reached the others. Before they had fetched its rows, the simulator made some of those unreadable for good. Two old disks and a corrupt one are beyond the fault model.

**Why the stores do not change.** No disk had those rows. An older copy's value may have been replaced since, and going on from the older copies gives up confirmed writes that a mended disk still has. So the shard rightly waits, with all three copies intact, and the manual now says how an operator goes on.

**Fix.** The simulator injects the same faults as before. After a restore and 15 s of waiting, it mends a disk with a damaged copy, but only if all other copies of that group are recovering and behind it. All checks must then pass.

Seed 7400007 at c9ea3b9 showed the same. The older copies now also log that their only source is damaged, which no test checks.

**Test.** `replica/tests/simulation/restores.rs`: `damage_to_the_newest_copy_…`.
