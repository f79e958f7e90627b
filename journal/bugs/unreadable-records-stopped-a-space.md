# Unreadable records stopped a space's events without failing them

**Found by** a reading of the manual against the promise that a permanent load failure fails the event.

**Cause.** A space cannot open without its programs and the inputs of its derived values. If no copy could read those, waiters got 503 and the events stayed queued for good.

**Fix.** On the holder's report, the leader fails the queued events with `load_failed`, up to 1,024 at a time, and ends the lease. They are listed, and can be retried once a copy can read the records.

**Cost.** Events that used to run by themselves after a repair must be retried. One with a `replyTo` has had its error.

Queued events and outbox rows that no copy can read [fail too](an-unreadable-event-held-up-those-behind-it.md).

**Test.** `unreadable_programs_or_edges_fail_events_at_once_and_those_can_be_retried`.
