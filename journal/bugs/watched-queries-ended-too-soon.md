# Watched queries ended at a write, or after an outage of 3 s

**Found by** a tester of reads. One commit a second ended most of 1,000 with 429, and a restart of the executor ended all with 503.

**Cause.** A watch ended at the first error of any poll.

**Fix.** It asks again: for 10 s beyond the poll's hold if the space is out of reach, and for 30 s if the executor is busy.

**Test.** `a_watched_query_outlives_an_outage_and_a_crowd_but_does_not_fall_silent`.
