# A full space closed a whole limit

**Found by** a tester of the rebuilt requests. No release had it.

**How it showed.** In a full space, one request with `replyTo` stopped all 200 without it under the same limit. The manual says that only those with it wait.

**Cause.** To [keep the order](limited-requests-lost-their-order.md), a first attempt that could not start closed its limit to all, whatever it waited for.

**Fix.** For want of room, a limit closes only to requests with a reply. Those have a [window](../a-requests-state.md) of their own, or they would fill the only one.
Two windows could lose the common order when one runs dry. So a limit lets nothing through while a refill of the other window may yet bring an older request.

**Tests.** `without_room_only_the_requests_with_a_reply_wait_under_their_limit`, `requests_with_and_without_a_reply_keep_one_order_beyond_their_windows`.
