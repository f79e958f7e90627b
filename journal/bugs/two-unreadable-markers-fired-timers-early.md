# Two unreadable markers fired timers early

**Found** by reading, when [one unreadable marker](../settled-leads.md) was mended. With two, the later one's timers fired at the earlier one's place, ahead of an event that had cancelled them in time.

**Cause.** A deferred marker's timers waited under a seq that only its own row knew. So an unreadable row fired all timers that no readable marker stood for. A malformed note of a deferred marker even fired them at once, ahead of the whole queue.

**Fix.** When a deferred marker joins the queue, its timers move to that seq, so its place tells which are its own. A malformed note queues a marker. Timers that a later malformed note may stand for wait for that one. No layout changes.

**Cost.** Such timers are written once more.

**Left.** Markers that 0.6.0 has deferred and queued keep the old fault. If a malformed note was no marker, an earlier malformed one's timers fire late.

**Test.** `the_timers_of_two_malformed_markers_…`.
