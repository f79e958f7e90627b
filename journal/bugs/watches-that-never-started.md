# Watches that neither started nor failed

**Suspected by** a tester of the clients, and confirmed by the tests.

| Case | Cause | Fix |
|---|---|---|
| A token function that takes 15 s or more | After 10 s a new call took its place, and the first one's token was thrown away. | The first call that ends gives the token. |
| A token over 32 KiB, or a query's arguments over 9 MiB | The node closed with 1009, and the client connected again for ever. | The client checks both sizes. The token ends the watches with `limit_exceeded`, and the arguments throw it. |

**Cost.** None.

**Tests.** "a token function that takes long to answer starts the watches" and "a watch that no node would take fails…" in `sdk/test/slow.test.ts`.
