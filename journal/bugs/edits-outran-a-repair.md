# Edits outran a repair

**Found by** a tester of disks. Under small edits of large documents, an emptied store fetched one shard eight times in 80 s.

**Cause.** The brake on writers counted packed bytes, and the log that is kept for a copy counted unpacked ones.

**Fix.** Both count unpacked bytes, so such edits slow down much more during a repair that lags.

**It came back** once the log held whole documents, as a twin that whole writes had always had. The brake let go when the snapshot ended, while the copy still lacked three times as much log.
Now it stays on while that copy takes entries, and writers get a quarter of their bytes. Letting go after a second without progress, as during the snapshot, still cost a second and a third snapshot.

**Cost.** If such a copy dies, writers wait for up to 5 s.

**Still slow.** Under small edits the repair ended after 102 s and one snapshot, and under whole writes after 154 s and two. The tester's script allows 80 s. The copy stalls for seconds at a time while it takes entries, for no known reason.

**Test.** `writers_stay_slowed_while_a_new_copy_takes_the_log_behind_its_snapshot` also passes without the second fix, so only the script on real processes shows that one.
