# An error in reading `map` or a data folder was taken for absence

**Found by** a reading of the code.

**How it showed.** Any failure to read `map` was logged as "ignoring", and the store went on without the fences and the cluster's id. A `log` or `state` that could not be
reached, as behind a link to a volume that is not mounted, counted as missing, so the store set its data aside and started empty.

**Cause.** `Path::exists` says false for every error, and `map` was treated as a mere cache.

**Fix.** Only "not found" is absence, and only a failed checksum is damage. Anything else refuses the start and changes nothing. A store whose map gives it the only copy of
a group also refuses to set corrupt data aside, since nobody could give it back.

**What it cost.** A `map` on a bad sector now stops the start until the operator deletes it, which is safe.

**Tests.** `a_part_that_cannot_be_reached_is_not_taken_for_a_missing_one` and `a_lone_store_changes_nothing_while_its_map_or_its_data_cannot_be_read`.
