# Relief did harm, and repairs crawled

**Found by** a tester of faults on six machines of four cores, in 0.6.0, with 40 million documents and 25,000 events a second. The same runs showed [a store that a bulk load left behind](a-bulk-load-left-a-store-behind.md).
Each test that is named here failed with the old rules put back.

## Shards went back to a choked machine

One machine's link was held to 100 Mbit/s for 45 s. It resigned after 19 s, and two shards were then ordered back to it, for `share` and for `waiting`. 126,000 events were missed, and the longest wait was 45 s, partly since clients kept their sockets to it.

**Cause.** Nothing measured a link. The store looked idle, and each copy that caught up for a moment could lead.

**Fix.** It now [notices, steps down, and is spared](../choked-links.md).

**Tests.** `a_store_whose_link_is_choked_…` in the simulator, and `a_store_whose_copies_keep_falling_behind_…`.

## A saturated machine was handed more

After a reboot of all, a saturated machine that was also taking copies was handed eight more shards. After a second, it ended with 19 leaderships, and a teammate with none.

**Cause.** A store did not measure its queues until all its copies had recovered, since it is slow while it replays its log. One that kept taking copies did not get that far, so it reported that nothing waited, and was its teammates' only willing taker.
That is from reading, and the simulator shows it. An attempt with five real nodes showed nothing: the generator waited for the shards that could not recover, which ended the overload.

**Fix.** It measures from its start, and still forgets those waits once it has caught up. Nor is a share given back within 10 s of an overload.

**Test.** `no_leadership_moves_while_all_stores_are_overloaded`.

## A lost machine's copies took minutes

One machine fell silent for 190 s. Only 15 of its 24 copies had been ordered by then. Eleven minutes after its return, with two reboots of all in between, 23 groups were still being split or moved.

**Cause.** A store whose queues waited took part in one copy at a time, at 8 MiB/s, however much there was to do.

**Partly fixed:** it still takes over two minutes. See [repairs in time](../repairs-in-time.md), which also has two causes of slow returns.

**Tests.** `a_lost_machines_copies_are_back_within_two_minutes_…`, `a_large_store_gives_way_to_events_only_…` and `a_store_that_the_controller_hears_before_…`. The second came with the final pace, and only its predecessor was run against the old one.
