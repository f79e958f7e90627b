# A queued request went out with an expired token

**Found by** a tester of the clients. Of 100 large writes from a page, with short tokens from a function that always worked, 74 ended in `AuthError`. In Node.js, so did a third of 60,000 small ones.

**Cause.** A request got its token before it waited for a place among the uploads, or in a socket's queue. It had one renewal, waited again with that, and took the second 401 as final. The browser's case came with the cap on uploads.

**Fix.** An upload asks for the token again once it has its place. A 401 for a token that was due for renewal by then does not use up the renewal.

**What failed.** A tester of the fix had one client's token function wait for a login. Its uploads kept all of the page's places meanwhile. Leaving the place whenever no token was at hand sent an upload to the back for ever, beside a busy client and with short tokens, as the next tester found. It now leaves the place once the function has taken a second.

**Cost.** If tokens are so short that each attempt outlasts one, the call ends in `UnavailableError` at its timeout.

**Also.** A renewal or a deadline that was overdue set a negative timer, of which Node.js 24 warns. Timers now stop at zero.

**Test.** "tokens that grow old on their way…" and "a timer that is overdue…" in `sdk/test/slow.test.ts`; "a large write gets its token after its place…", "an upload keeps its turn…" and "a token function that waits…" in `console/test/slow.test.ts`.
