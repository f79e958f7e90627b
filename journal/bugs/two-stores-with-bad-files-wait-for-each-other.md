# Two stores with bad files wait for each other

**Open. Found by** a tester of [the fix that caused it](a-store-with-a-bad-file-vouched-for-its-copies.md).

**How it shows.** Two of three stores each have one flipped byte, in different shards, and room for 0.6 of their state beyond the reserve. In 4 of 4 runs neither was repaired. The first one's free disk fell far into its reserve. In two runs most writes got 429, and in one the store exited. No read was wrong.

**Cause.** The first store gives up its state, and may delete that only on the word of two stores without a bad file. The second may give up its own only once the first has recovered. Why the fetch overshoots the reserve has not been traced; it did so before that fix too.

**Why that fix stays.** Without it these stores heal, but with one more bad block the last sound rows are deleted.

**Left to try.** A store could vouch for each copy whose range no bad file overlaps, or that has been read whole since the file was listed.

**Test.** `known_issue_two_stores_with_bad_files_and_little_room_wait_for_each_other`.
