# An aborted call ran after a later one

**Found by** reading, and shown by a tester of the clients. A full space refused the empty commit that was to bar a held call. Once there was room, the calls ran as 3, 1.

**Cause.** Any refusal but `key_reused` counted as a bar.

**Fix.** The bar is tried again after a refusal that can be lifted, and later calls wait. An expired token and a former tenant refuse the held copy too, so they still count.

**Test.** `a full space's refusal to bar an aborted call lets no later one pass it`.
