# A second leap hid a rollback

`a_restore_repeats_no_id_leaves_no_lost_value_on_show_and_is_reported` failed once on a loaded machine. All answers were right, but no store reported the rollback.
The logs showed that one shard had entered two eras within a second of the restore. We inferred that it was the space's from its copies and its leader.

A space remembered only the seqs that it had leapt over last. The watcher's lost seq lay in the first leap, and the watcher came back after the second. The same steps in
`a_watcher_shows_a_rollback_also_after_a_second_takeover` failed too. A space now remembers three leaps. Why the shard took a second era was not traced.
