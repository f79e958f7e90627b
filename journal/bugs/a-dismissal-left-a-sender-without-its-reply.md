# A dismissal left a sender without its reply

**Found by** a review of [setting rows aside](an-unreadable-event-held-up-those-behind-it.md), and shown in the shard's tests. A dismissal deleted the row unread, so its `replyTo` never heard. A deletion dropped a reply that was set aside. The retry of an event without a row queued its stand-in, which failed again.

**Fix.** A dismissal reads the row. A letter's sender gets `load_failed`, and a reply or bounce is sent after all, also by a deletion. While the disk fails that read, it needs `force`. A retry without a row is refused.
An effect that was set aside for its target's lost mark may have arrived. A new row notes that, and its dismissal answers nobody, since a second reply would be a wrong one.

**Cost.** A flag, a request and a row of version 5.

**Left.** Only the row has the sender and the reply's context. If it is malformed or is dismissed by force, nobody can be answered (`known_issue_an_event_that_can_never_be_read_…`). That would take a second row for every such send, in another block.

**Tests.** The first four in `store/tests/shard/ways_out.rs`.
