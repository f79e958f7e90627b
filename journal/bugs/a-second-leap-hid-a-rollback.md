# A second leap hid a rollback

`a_restore_repeats_no_id_leaves_no_lost_value_on_show_and_is_reported` failed once on a loaded machine. All answers were right, but no store reported the rollback.
The logs showed that one shard had entered two eras within a second of the restore. We inferred that it was the space's from its copies and its leader.

A space remembered only the seqs that it had leapt over last. The watcher's lost seq lay in the first leap, and the watcher came back after the second. The same steps in
`a_watcher_shows_a_rollback_also_after_a_second_takeover` failed too. A space now remembers three leaps.

## Why a shard can take two eras

**Found** by reading, and then scripted. That it was this run's cause is likely, but not proved.

**Cause.** A slow copy still held one voter's word that it might be old, and a later answer of the other, whose log was in the new era by then. With itself it counted a majority of old copies, and leapt from that log.

**Fix.** When a recovery first sees a log of a later era, it drops the answers of those who might be old, and asks again under a new nonce. That is safe, since it might as well have asked that late to begin with.

**Cost.** One more round trip for such a copy.

**Test.** `a_copy_with_an_outdated_answer_begins_no_second_era`.
