# An unreadable event or effect held up those behind it

**Found by** a reading of the manual against the promise that a permanent load failure fails the event visibly.

**Cause.** All that a failure needs is in the row, and deleting the row would turn a read error that passes into a loss. So the space waited.

**Fix.** After 30 s the row is set aside: it stays on disk, leaves its queue, and is listed as a failure. A retry reads it again.

| Row | How |
|---|---|
| Event | Once it is the oldest, the header's `first_event` moves past it. Its id shows the failure. Readable events between two unreadable ones fail too, under their own ids. |
| Effect | The source asks for the target's mark, and deletes what has arrived. The target takes empty fillers for the rest, so no late delivery can bring them. Only then do they fail, below a floor that is a new row of version 5. |
| Delivery mark | The target stores one that says it is lost. The source sets all its rows for that target aside, as failures that may have arrived. |

No scan passes a bad block's span, even to later rows in other files. There the queue and the outbox are read by single look-ups. A leader that cannot read an event which its holder has loaded ends the lease, so that the next holder asks all copies.

**Cost.** Later work overtakes what has failed, as after any failure. A sender with `replyTo` hears nothing until the retry. A bad block's filter passes about one absent key in a hundred, which can list a failure that stands for nothing.
For effects only the leader's copy is asked. A damaged leader hands over to any sound copy that runs, and one that returns later can serve the retry.

**Left.** [Events](an-event-that-was-set-aside-was-lost-under-the-old-release.md) and effects wait before `finalize`. [Dismissals](a-dismissal-left-a-sender-without-its-reply.md) and [deletions](a-damaged-space-could-not-be-deleted.md) were mended later.

**Tests.** `crates/lab/tests/scheduler/unreadable.rs`.
