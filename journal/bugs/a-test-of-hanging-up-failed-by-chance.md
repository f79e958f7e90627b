# A test of hanging up failed by chance

**Found by** CI. `a_link_is_made_ahead_of_its_messages_and_hanging_up_is_no_failure` ended with "waited in vain", in about half of its runs on a loaded machine.

**Cause.** The test was wrong. Its helper `reach` sends a message and then looks whether an earlier copy has arrived, so it always returns with one copy queued. The test hung up at once, and the transport rightly dialled again for that copy. The test then waited for both ends to have no connection. It passed only if a poll fell into the moment between the old connection and the new one, which otherwise stays open for 120 s.

**Fix.** The test sends each message once, which also asserts that none is lost. The transport is unchanged.

**Tests.** That test, and `a_message_that_waits_at_a_hang_up_takes_a_new_link`, which pins what the old one did by accident.

On one loaded machine, the old test failed 12 of 64 runs that started at once, and the new one none of 500, 32 at a time.
