# Python cut off bodies that kept moving

**Found by** a tester of the Python client. The blocking client never sent 4 MB over 8 Mbit/s, and the async one fetched a slow page again for ever.

**Cause.** One limit covered a whole `sendall`, and another a whole attempt.

**Fix.** Only silence is timed. Long bodies go in parts of 32 KiB, each of which starts the time again.

**Test.** `test_bodies_that_keep_moving_are_not_cut_off`.
