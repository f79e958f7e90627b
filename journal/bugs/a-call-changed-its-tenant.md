# A deleted tenant's call ran in the next tenant

**Found by** a tester of the clients. It took a call that waited behind another, or one that arrived late and got 401, and a token function that signs for the present tenant.

**Cause.** The tenant was taken from the first unanswered attempt, so there was none before a call's turn or after a refusal.

**Fix.** The `Caller` of [the same bug for users](a-call-changed-its-user.md), which gets its token before the call waits. A client that still holds the former tenant's token gets one `AuthError` after a deletion, since it cannot tell that call from a late one.

**Tests.** "calls that are late or queued stay out of the next tenant". A test in `tenants.test.ts` required such a call to succeed, and now requires the opposite.
