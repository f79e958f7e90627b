# Slow watchers left a fast one on an old value

**Found by** a tester of the clients.

**How it showed.** Four clients on links of 100 kB/s watched 8 MB each. A fifth did not see its own confirmed write in 150 s, while its heartbeats came.

**Cause.** The four held their space's share of the memory for bodies. The fifth's update asked for room every 100 ms, without end, and a slow connection took its next update in the turn in which it freed the last.

**Fix.** After 10 s without room the watch ends with 429, as a read of that size does at once. The npm package reports that it is not live, and tries again. Watched queries had the same loop.

**Not taken.** A line for the memory. A watch whose own socket is blocked is not polled, so it would sit on its place.

**Test.** `a_watch_for_whose_update_there_is_no_room_ends_and_does_not_fall_silent`.
