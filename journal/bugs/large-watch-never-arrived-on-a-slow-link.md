# A large watch never arrived on a slow link

**Found by** a tester of the clients. 4 MB at 100 kB/s were fetched again and again, and the listener was never called.

**Cause.** The state was one message, and the SDK gave a node up after 35 s without a whole one.

**Fix.** A client may ask for long messages in parts of 16 KiB, and the SDK does. A longer patience would have made it slower to notice a node that hangs.

**Cost.** The new SDK's watches need nodes of this version.

**Test.** "a large state comes in small messages" in `sdk/test/mishaps.test.ts`.
