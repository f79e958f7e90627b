# Relief does harm, and repairs crawl

**Open.** No fix was tried.

**Found by** a test of faults on six machines of four cores, in 0.6.0, with 40 million documents and 25,000 events a second. The causes are from reading the planner, and were not confirmed on real machines.

## Shards go back to a choked machine

One machine's link was held to 100 Mbit/s for 45 s. It resigned after 19 s, and two shards were then ordered back to it, for `share` and for `waiting`. 126,000 events were missed, and the longest wait was 45 s, partly since clients kept their sockets to it.

**Likely cause.** The planner spares only a store that its own orders have relieved. One that has resigned looks idle and lacks its share, and each copy that catches up for a moment may lead.

**Test.** `known_issue_a_store_that_has_resigned_…`. The store's copies lag for four seconds in six, and it has eight shards again within 30 s. The model has no links, so the test makes the resignations itself.

## A lost machine's copies take minutes

One machine fell silent for 190 s. Only 15 of its 24 copies had been ordered by then. Eleven minutes after its return, with two reboots of all in between, 23 groups were still being split or moved.

**Likely cause.** A store whose queues wait takes part in one repair at a time. That is on purpose, to spare its events, but holds however long shards have had only two copies.

**Test.** `known_issue_busy_stores_take_minutes_…`. With copies that take 20 s, 8 of 24 are still lost after three minutes, and none if the stores are at ease.

## Without a test

The causes of these two are not known.

- After a reboot of all, a saturated machine that was also taking copies was handed eight more shards. After a second, it ended with 19 leaderships, and a teammate with none.
- While 94 million documents were loaded with no fault, one store kept falling behind, by 30 to 100 s and once by twelve minutes. At one look all its 24 shards had only two current copies, and it needed five snapshots.
