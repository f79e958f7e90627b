# 10,000 watches never came back after a leader's death

**Found by** a tester of the clients. All were dropped every 10 s, while plain reads worked.

**Cause.** A watch's 10 s of patience included its wait for one of the space's 16 calls. At the first 503 the SDK dropped the connection, and all began again.

**Fix.** Time in the line does not count while the calls ahead are answered. The SDK repeats only the refused watch, if another has got its first state in the last 10 s.

**Cost.** After a leader's death, the last of thousands of watches may be behind for over 10 s without an error.

**Test.** `watches_that_wait_long_in_a_line_that_moves_all_get_their_state`, and "one watch's 503 restarts no other" in `sdk/test/mishaps.test.ts`.
