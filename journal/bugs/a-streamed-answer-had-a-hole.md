# A streamed answer had a hole

**Found by** a tester who checked a record against the promises.

**How it showed.** A server sent "Do NOT pay.", and the program was paused for 1.5 s while the second part was queued. The reply had the status 200, and the program had "Do pay.".

**Cause.** A part looked at whether its program was paused now, and nothing at how the last part had ended. The manual excused a handler's own failure, which leaves the same hole.

**Fix.** Any failed part ends its request, with that part's error. The end waits for the last part, as a part does. The leader notes the failure as it happens, since an outcome may have expired by the next part, and a failure been dismissed.

**Cost.** A reply comes up to a tick after its last part has been handled. A handler that throws, and expects more parts, must now catch its error.

**Tests.** `a_part_that_fails_ends_its_request_…`. `a_part_waits_until_the_one_before_…` had demanded a reply in the queue behind an unhandled part, and now demands that it waits.
