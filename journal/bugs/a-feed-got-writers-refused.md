# A feed got writers refused on a tight disk

**Found by** the first measurement of change feeds, in which 4% of the writes got 429.

**Cause.** A store that is short of room has its logs cut to 1 MiB, but their last 10 s always stayed.

**Fix.** Only the last second stays then, and the rest of its segment. One store with a disk of 2 GiB took 30 MB a second of random text for 45 s, beside a file that filled part of it. Each figure is one run, and gives the writes that got 429.

| That file | 0.6.0 | Without a feed | Now | Without a feed |
|---|---|---|---|---|
| None, for 70 s | 0% | | 0% | |
| 700 MiB | 30% | 0% | 0% | 0% |
| 900 MiB | 45% | 7% | 26% | 0% |

**What stays.** The last disk barely carries that load without a feed, and a feed still tips it over. Each entry of the Raft log has a document twice, and dropping rows cannot undo that. While a store is short of room, a consumer that is over a second behind gets resets.

**Test.** `one_busy_log_may_take_a_quarter_of_the_disk_and_gives_way_at_once_…`.
