# A refused wave came back as large

**Found by** the simulator's new rule that a wave which was refused for its size is followed by a smaller one, in one seed of 120. It was not seen on real processes.

**Cause.** The executor withdrew half of the runs. But others that were under way ended before the next wave left, and filled it again. Nothing but chance kept that from recurring.

**Fix.** Until the next wave leaves, a run that would take it beyond that half is withdrawn too. It then runs once more.

**Test.** The rule itself, in `sim/world/sizes.rs`, holds in every seed.
