# A ready cluster stopped at one loss

**Found by** the simulator, in 2 of 150 seeds of `--ready`. It has not been shown on real processes. All three stores were ready, one was killed at that moment, and some spaces answered 503 for the next two minutes.

**Cause.** A store came back just as the leaders demoted it for its absence. It judged by the logs that its recovery had been shown, and the demotion was proposed after that. The second store died about 150 ms later, and the promotion, which needs both other voters, never committed.

**Fix.** A copy answers a heartbeat, and in the same envelope asks where the leader's log ends. It counts once it has applied that much and still votes. The leader has heard it by then, so no demotion for its absence can follow. A leader of 0.4.0 answers too.

**Twin.** A store that was paused or cut off for 8 s, and did not restart, was ready throughout. It now asks again after a pause or a silent leader, and is unready while a group lacks its vote and has none to spare. Moves still make no store unready.

**Cost.** Readiness takes a heartbeat and a round trip longer, also after a failover.

**Tests.** The three in `replica/tests/simulation/readiness.rs` try every moment around the demotion. `once_all_stores_are_ready_the_loss_of_any_one_stops_nothing` looks once again.
