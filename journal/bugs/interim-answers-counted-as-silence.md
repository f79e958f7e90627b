# Interim answers and slow uploads counted as silence

**Found by** a tester of the clients. A server sent `102 Processing` every 5 s and its answer after 35 s. Every attempt was cut at 30 s, so the program got no reply.

**Cause.** reqwest's read timeout runs from the start until the final head, whatever crosses the connection meanwhile. So it also cut an upload of over 30 s.

**Fix.** reqwest shows neither its sockets nor interim answers, so programs' requests now use the client of `hyper-util` that it wraps. Each connection has one timer, which any byte in either direction restarts.
The system keeps only 16 KiB unsent, so that an upload's progress shows. The node adds what reqwest did: `Accept`, and a URL's user and password as `Authorization`.

**Cost.** An idle connection is kept for 25 s, not 90. A server that keeps sending interim answers holds its place for up to 10 minutes, as one with a slow body does.

**Tests.** `interim_answers_are_no_silence` and `an_attempt_whose_server_falls_silent_is_made_again` in `crates/cli/tests/api/connections.rs`.
