# An event that came too late cancelled a timer

**Found by** a tester of events. With 100,000 other timers due at the same moment, an event accepted 600 ms after `dueAt` cancelled the send.

**Cause.** Only the order of the event and the timer's marker decided, and a leader makes markers for 1,000 timers a tick.

**Fix.** A cancellation also compares its event's acceptance with the due time. If it is late it only frees the key, and the timer goes on under its number.

**What failed.** The simulator's checker then flagged three tests. It assumed that a cancellation in the same wave as the send always counts, which the manual never said: in seed 24 the event was accepted 301 ms after the due time. The checker now goes by the two times, and is stricter than before, since a late cancellation that does take effect counts as a lost effect.

**Cost.** Behind a backlog, a short timeout now fires although the event that would cancel it is already queued, as it would have without the backlog.

**Tests.** `an_event_accepted_after_the_due_time_is_too_late_although_the_leader_has_not_looked_yet`, and the checker.
