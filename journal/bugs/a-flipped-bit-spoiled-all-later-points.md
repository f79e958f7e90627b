# A flipped bit spoiled all later points

**Found by** a tester who followed up earlier leads. After one bit had flipped in a layer, a follower reported 60 more points, none of which could be restored.

**Cause.** The check compared only names and sizes.

**Fix.** `upkeep::verify` reads all files of the latest point against their hashes: at the start, and then every day or four times within `--keep`. Damage makes the next point whole.

**Cost.** The backup is downloaded once a day, and merges wait meanwhile. Points between the damage and its discovery stay unusable.

**Tests.** `a_wrong_byte_in_a_needed_file_is_found_at_the_start_and_later`.
