# An import fired a value that a withdrawn run had left stuck

**Found by** a tester of the core, whose recorder met it under random load. A narrower case is **still open**.

**How it showed.** A followed value had an input that no copy could read. A handler wrote another of its inputs, but had to wait for a commit that skips triggers, which replaced the unreadable document. `onChange` fired for that commit alone. A run that lost a race did the same for any later import.

**Cause.** The run's write made the value dirty, and it got stuck on its load. The run was withdrawn, but the value stayed dirty, and the next wave stored its stale mark. The store takes [a mark from before an import](a-stuck-value-fired-by-the-later-write.md) to mean that an ordinary write is owed.

**Fix.** The next wave gives each followed value above a withdrawn write a mark of its own, and names it (`committing/withdrawn.rs`). The store does not take the holder's word. It mutes the mark only if the stored graph shows that the value is right: it rested on no mark before the wave, and no change row or write of the wave touches what it read. From there the notes decide, as for any muted mark, so a handover changes nothing.

A value may have read other documents over the withdrawn write. That list of inputs is now withheld, as its result is. The store would have looked in it for later writes, and lost their triggers.

**What failed.** A tester of the fix stalled a store for 2.6 s with one lost race under 2,000 followed values, which shared one that reads 2,000 documents. A walk that met a write forgot what it had cleared until then, so each value read all of those again. It now remembers both kinds of verdict (`a_lost_race_makes_the_store_read_…`).

**Cost.** A wave has one more list of ids. After a withdrawal, a followed value above it that is not current at the cut runs again, even if its inputs turn out unchanged. The store reads its part of the graph once, and notes writes until it is computed.

**Still open.** The mark stays an ordinary one if no trigger follows the value until after the withdrawal. By the code it may also do so where full waves are under way, though one try did not show that: if the mark has no room in the next wave, or the value is stored ahead of an input that is still marked. Neither fix has been built. Left to try: for the first, treat all values so, which would make every space with conflicts compute more and take notes. For the second, let [vouching](a-value-stored-before-its-inputs-fires-for-a-later-import.md) cover these values, and count under the same holder.

**Tests.** Those in the scheduler's `withdrawn.rs`, where `known_issue_…` shows the first open case, and `random::triggers_hear_of_each_write_and_of_no_import_after_lost_races`. The older random histories could not find it, as they let a value fire in doubt once a load may fail.

**Since 0.4.0** [another mechanism](../imports.md) covers this, with what was left open here.
