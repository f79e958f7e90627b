# A stopping store passed over one that had just started

**Found by** [a rolling restart](../calm-figures.md#the-scenarios-again-with-patience) that left one node with all 24 shards.

**The first guess** was that the restarted store remembered its strain from catching up, so it was made to forget that once. Two calm rolling restarts then passed nobody over, which proved little.
Three nodes of one thread on three crowded cores, at 5,000 events a second, were each kept down for 3 s, and the next was stopped at once at `/readyz`. Then 3 of 16 stops ended with 22, 23 and 24 shards on one node.

**Cause.** A store that stops chose all its successors within 300 ms, although the moves take seconds, and only among the copies that were willing and kept up at that moment. One that has just started can be neither, for a moment.
In the one such stop that was traced, it kept up but called itself reluctant for under a second.

| Option | Verdict |
|---|---|
| Answer `/readyz` only once the store is willing | It can be reluctant again a moment later, and a slow machine would never be ready. |
| Hand shards to a reluctant copy | A starved machine would get half of them. |
| Keep its share for it, for a while | Chosen. |

**Fix.** For 3.5 s of a stop's 5, the choice includes voters that lag or are slow, and waits 0.9 s for their answers. Such a copy warms up meanwhile, and is handed a shard only once it is fit, as before. If it stays unfit, its share goes to the others, spaced over the time that is left.

**Result.** In 28 stops, 10 of them at 7,000 a second with 6 s down, no node got more than 16 shards. The host's load differed between the runs, and only one of those stops was seen to meet an unfit copy. The longer wait for answers came after these runs. With it, seven more stops gave no node over 14.

**Cost.** A stop beside a copy that stays unfit takes up to its full 5 s, and that copy's share gets 1.5 s to warm elsewhere.

**Tests.** `a_copy_that_lags_as_a_node_stops_gets_its_share_unless_that_lasts` and `so_does_one_that_answers_late`.
