# An old disk made a sound store doubt itself

**Found by** a checker that recorded clients under faults, in one of 15 runs of 100 s.

**How it showed.** Of three stores, the second came back from an old disk, the first was only killed and started, and the third had been paused. The first logged "this store has run on another disk". Seqs leapt to a new era, and the reply to one request with a secret had only its status. Nothing was lost.

**Cause.** The first store had been wiped 11 s earlier, so the second's old disk held its former [ticket](../restarts.md). A copy took any other ticket for a later one, and gave up its proof if that answer came before a confirmation. Two doubtful copies look like a loss of power. The simulator shows that a reboot does as well as a wipe.

**Fix.** Such an answer only *disputes* the claim, and a quorum can still confirm it. That is no less safe than before, when the same answer could have come last. Nor does it wait longer, since a copy without a proof needs all answers anyway.

- A disputed copy does not pass for sound, so `cluster resume` still refuses it. The dispute is in the log, as a ticket under the store's own id, which 0.6.0 never looks up.
- A confirmed copy tells its ticket to the voters that have not confirmed it. The old disk would otherwise keep the former one, and the next restart beside a dead store would wait. That costs one message to each, at a start. If it is lost, that restart waits.

| Also weighed, and not built | |
|---|---|
| Believe only a voter that is not recovering | One can finish its recovery and still have the former ticket. |
| Order the tickets by their starts' numbers | Those that are stored have no number, so it needs a new layout. |

**On real processes** the checker repeated that pair of faults six times, with an old disk and a pause of 3 s. A store doubted itself in four of them before, and in none after.

**What stays.** After a pause of 10 s it still did. The paused store has lost its vote by then, and a start elsewhere need not ask it, so it can confirm nothing. The two voters then see exactly what they would if one disk were old and the other a folder that was left behind. That history has lost writes, so both must begin an era. `known_issue_one_of_two_voters_restarts_…` shows it.

**Tests.** `an_old_disk_does_not_make_a_restarted_voter_doubt_its_own`, which failed at its first seed before. `a_store_that_had_an_old_disk_can_later_confirm_…` and `a_disputed_copy_is_not_taken_for_sound_…` each fail without their half of the list above.

**A test that was changed.** The new message shifts every simulated run with a restart. `no_run_sees_half_a_release_…` then kept all promises, but its 16 seeds no longer reached "a space cannot take its release". Only 8 of the first 96 do, so any such shift fails it one time in four. It now runs 48 more seeds, and wants that mark from any of the 64.
