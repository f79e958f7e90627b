# `cluster salvage` destroyed a shard that had just split off

**Found by** a tester of the operator's tools.

**How it showed.** The command said that the store had no copy of a shard that had split off in its last five minutes. Run without that shard, it deleted the shard's log. The shard came back as it was at the split, and 43 of 200 documents were gone.

**Cause.** It judged by the flushed records, which trail the log. The new shard had no record yet, and its rows were under its parent's.

**Fix.** It first applies all that the log knows to have committed, with the code of an ordinary start, and flushes that.

**What it cost.** The command takes as long as a start.

**Test.** `either_half_of_a_split_that_only_the_log_has_is_salvaged_whole_and_alone`.
