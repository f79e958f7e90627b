# Unreadable records stopped a space's events without failing them

**Found by** a reading of the manual against the promise that a permanent load failure fails the event.

**Cause.** A space cannot open without its programs and the inputs of its derived values. If no copy could read those, waiters got 503 and the events stayed queued for good.

**Fix.** On the holder's report, the leader fails the queued events with `load_failed`, up to 1,024 at a time, and ends the lease. They are listed, and can be retried once a copy can read the records.

**Cost.** Events that used to run by themselves after a repair must be retried. One with a `replyTo` has had its error.

**Still open.** Queued events and outbox rows that no copy can read stay where they are. Their waiters are released at once with a 503 that names the cause, and the space shows as stuck. It takes damage to the same row on every copy, which is outside the fault model.

No way of going past such a row keeps the other promises, because all that a failure needs is in the row: the event's id, program, payload and `replyTo`.

| Way | What it breaks |
|---|---|
| Delete the row | Accepted work is lost with no outcome under its id and no reply. A mended disk, or a store that returns, would have brought it back. |
| Pass over it, and run it once it can be read | Its program is unknown, so any later event may overtake it. A later timer that it would have cancelled fires. |
| Pass over it, and fail it once it can be read | Until then it is neither listed nor answered, while later events of its program commit. A client that sees those takes the earlier one for handled. |
| Pass over an outbox row | The row may have been delivered already, so it cannot be called failed. If it has not been, the target's mark moves past its number, and takes it for a repeat ever after. |

Waiting is the only way that gives no wrong answer. A row that is read but cannot be decoded is the same case: its block has a sound checksum, so only a fault in the code can have written it, and a later version may read it.

**Tests.** `unreadable_programs_or_edges_fail_events_at_once_and_those_can_be_retried`; `known_issue_an_unreadable_event_does_not_fail`, `known_issue_an_unreadable_effect_does_not_fail`.
