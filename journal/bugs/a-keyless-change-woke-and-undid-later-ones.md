# A change without a key could wake and undo later ones

**Found by** a review of the journal, which had seen it on real nodes before there were keys. It was as true of a key that was over 1,000 changes old.

**Cause.** Nothing told such a request from a new one.

**Fix.** A keyless change does nothing once its client has closed the connection. A UUIDv7 key that is no later than a forgotten one gets `key_expired`. [What stays](../late-steps.md#changes-without-a-key).

**Test.** `a_change_without_a_key_does_nothing_once_its_client_has_left`, and `a_dated_key_that_has_been_forgotten_is_refused_…`.
