# An answer was thrown away

**Found by** a tester of what leaves a space.

**How it showed.** A space was restored while 200 payments with `attempts: 1` were under way. All were answered with 200, and each reply was `undeliverable`: "the space's leader changed", though none had. An unknown time did the same.

**Cause.** `on_answer` dropped an answer whose edit failed. The attempt stayed open on the disk, as after a crash.

**Fix.** The answer [stays with its flight](../a-requests-state.md) until it is stored. A planned handover waits for it as for an attempt.

**Tests.** `an_answer_that_cannot_be_stored_yet_waits_…`, `whichever_edits_fail_…`. A test of the unknown time had demanded that the request be sent again, and now demands that it is not.
