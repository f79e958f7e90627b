# A large entry never crossed a slow link

**Found by** a tester of the core. On links of 100 Mbit/s, one run that wrote 21 MB never committed, and the cluster elected up to 300 leaders in 40 s.

**Cause.** An entry is one message, on the link that carries all groups' heartbeats, and a peer counted as heard only once a message was whole. After about a second the followers deposed every leader on that link, and each successor ran the event again. A recovering copy also asked again every 450 ms, which queued the entry each time.

**Fix.** The transport reports a link that is in the middle of a frame or a write at three ticks in a row while bytes come from the peer. Both ends take that as hearing from the other, and a recovering copy waits for its answer. Only timeouts change, so safety does not rest on it.

**Considered.** Letting heartbeats overtake a long message. Their replies would make the leader send the entry again.

**Cost.** A leader whose Raft thread hangs while its link stays full is replaced only once the link has drained.

**Tests.** `replica/tests/simulation/slow_links.rs`, `a_link_is_clogged_only_while_a_frame_or_a_write_lasts_and_bytes_come`.
