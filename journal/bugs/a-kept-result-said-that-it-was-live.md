# A kept result said that it was live

**Found by** a tester of the clients. With `keepPrevious`, a hook gave `isLive` all through an outage that began as its arguments changed.

**Cause.** The last state was kept whole, although its watch had stopped.

**Fix.** A kept result is never live, like any other that is loading.

**Tests.** Both in `sdk/test/react.test.ts`, which had expected the wrong flag.
