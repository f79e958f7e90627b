# Cursors outgrew URLs

**Found by** two testers. After dropped changes, the cursor of 192 shards had 8,556 characters, and nginx answered 414. That of 1,408 shards had 35,695, and its own node answered 431.

**Cause.** A track took 30 characters, and 44 with a stretch, and a cursor could travel only in a URL.

**Fix.** A cursor must name a row and an author in each log, so no layout fits every cluster into a URL. `POST` takes it in the body, and the command and both packages do that beyond 7,000 characters. From version 7 a track takes 14 to 17 characters where shards are equally wide, and up to 12 more where not. At most four tracks are left in the middle of their state.
The longest cursor of those 192 shards now has 2,471 characters, and that of 704 idle shards 8,483. No cluster of 1,408 was run again.

**Tests.** `a_cursor_that_is_too_long_for_a_url_goes_into_the_body`, `a_cursor_takes_seventeen_characters_for_each_shard_…`, and the packages' tests of feeds.
