# Three recovering copies waited for each other, and did not say why

**Found by** the simulator, with seed 9101762 at commit `9c43907`.

**How it showed.** After a restore from snapshots and further faults, the three copies of one shard stayed recovering, at entries 117, 138 and 142. None was called damaged, nothing was logged, and no answer was wrong.

**Cause.** Under a second after the store with the newest snapshot had started, the simulator emptied its state and left its log. That log began after entry 142, and the other two ended before it. So the entries between
were on no disk, and each copy looked for a state from which the newest log could go on.

This takes two damaged copies at once, so it is beyond the fault model. With one, a majority has every entry up to the log's start, and another copy applies them.

**Why the shard must wait.** The log proves that the missing entries were committed. The lost state may be in `corrupt-N/state` or in the snapshot, so to go on unasked would give up writes that the operator can still bring back.
`cluster recover` without `--lost` already took such a shard over.

**Fix.** The fault was that nothing said so. Each copy now logs `no copy has a state that leads up to the newest log`, and the manual gives both remedies. The simulator plays the operator in just this case: after a restore,
the simulator itself has taken a copy's state, and all others of its group are recovering and behind it. The seed then passed.
A second reader agreed that the old test was wrong, and had the first of those conditions added, so that a copy which drops its state by itself is not rescued. Later changes have led the seed elsewhere.

The simulator also mended a whole disk when one shard's only newest copy was corrupt, which could have hidden another shard that did not repair itself. It now mends that copy's rows alone.

**Tests.** `groups_whose_newest_log_has_lost_its_state_go_on_at_the_operators_word` shows the wait and the remedy on a whole cluster. The seed is among those that once failed.
