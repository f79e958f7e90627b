# A cursor from `now` skipped commits

**Found by** a tester of change feeds, and one who checked a record of requests. With a round trip of 40 ms, or a stall of 1.5 s, a consumer got only 35 of 60 commits that began after its first page, and no reset. A Python follower lost all ten that were made while its node restarted.

**Cause.** A page placed its tracks one shard after another, and stopped after a second. A track that it had not reached had no position and nothing to read, which meant "begin wherever the log ends when next asked". Python also let its first request wait for 5 s, and both packages repeated `now` through any outage.

**Fix.** [All shards are asked for their ends at once](../feed-pages.md), and `now` gives a position in each or fails. It never waits. The second layout of cursors cannot express such a track, and one in the first is read as a reset of its range. The packages give up on `now` after their timeout, as the command did.

**Tests.** `a_consumer_misses_nothing_wherever_its_pages_stop_…`, `a_track_from_now_that_an_earlier_release_left_…`, "a follower from now does not sit out an outage", and `test_a_follower_gets_its_cursor_from_now_at_once_or_an_error`.
