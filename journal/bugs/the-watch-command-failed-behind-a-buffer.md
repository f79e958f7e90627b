# `tidewell watch` failed behind a proxy that buffers

**Found by** a tester of the clients. The command printed nothing, and then gave up.

**Cause.** It knew only an endless response, which such a proxy holds back.

**Fix.** After 6 s without a byte, which is two heartbeats, it polls as the npm package does, and prints a state that differs from the last.

**Cost.** A dead connection looks the same. So the stream is tried again every two minutes, which behind such a proxy leaves a gap of 6 s.

**Test.** `a_watch_polls_behind_an_nginx_that_buffers_and_ends_with_its_space`.
