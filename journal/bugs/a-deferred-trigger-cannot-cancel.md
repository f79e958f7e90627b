# A deferred trigger cannot cancel

**Open.** **Found by** a tester who checked a record against the promises. A confined program had deferred `onChange` events. A write was acknowledged 2.6 s before a delayed send was due, and its handler cancelled that send, which arrived all the same.
`GET S/queue` also left the deferred events out.

**Cause,** from reading. A deferred change keeps no time, so its event is stamped when it is queued, and a due timer does not wait for such changes.

No fix was tried. It needs the time in the stored row.
