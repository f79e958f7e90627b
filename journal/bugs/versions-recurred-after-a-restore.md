# Versions recurred after a restore

**Found by** a tester of the record, whose stale `If-Match` overwrote a write, and by a tester of the operator's tools, who did the same after a takeover in a cluster
that had been restored from a backup.

**Cause.** Seqs leapt only if somebody remembered a later one. A takeover raised them to a floor that came from the shard's generation, which a restored backup's seqs were already above.

**Fix.** A group that goes on without a proved majority begins an era. The header records the era of its seq, and the first write in another leaps from the space's own seq.
The leap has 40 random bits, since two restores of one snapshot reach the same era. Two histories of a million commits each overlap about twice in a million times.

**Cost.** A loss of power looks the same, so seqs leap then too, and a space has room for some 16,000 such leaps. The header grows by a byte or a few.

**Tests.** `no_version_recurs_after_restores_that_nobody_notices`, `a_takeover_makes_a_seq_leap_that_is_already_beyond_the_first` and
`a_group_begins_an_era_after_a_loss_of_all_power_and_not_when_processes_restart`. An older test compared the numbers of two calls in place of their seqs, and was mended.
