# A deferred trigger could not cancel

**Found by** a tester who checked a record against the promises.

**How it showed.** A confined program had deferred `onChange` events. A write was acknowledged 2.6 s before a delayed send was due, and its handler cancelled that send, which arrived all the same. `GET S/queue` also left the deferred events out.

**Cause.** A deferred change kept no time, so its event was stamped when it was queued. And the marker of a due timer joined the queue ahead of such events.

**Fix.** Each deferred commit stores its stamp, which its events get. While a program is owed events, the marker of its timers joins the same line, so it waits for just the earlier commits, and timers keep their order. The queue adds what each program is owed.

**Cost.** A new row in version 5, so this holds for commits after `finalize`. In a full space, such a program's timers wait with its deferred events.

**Tests.** `a_deferred_event_cancels_a_send_only_if_its_commit_was_in_time`, `the_queue_counts_deferred_events`.
