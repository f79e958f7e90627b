# A ready cluster stopped at one loss

**Found by** the simulator, in 2 of 150 seeds of `--ready`. It has not been shown on real processes. All three stores were ready, one was killed at that moment, and some spaces answered 503 for the next two minutes.

**Cause,** by the traces. A store came back just as the leaders demoted it for its absence. It counted as ready, though the log already made it a learner. The second store died about 150 ms later, and the promotion, which needs both other voters, never committed.

**Not fixed,** and no fix has been tried. Until there is one, see all stores ready twice, 2 s apart, before stopping the next.

**Tests.** `known_issue_a_store_can_be_ready_just_as_it_loses_its_vote`. `once_all_stores_are_ready_twice_…` passes.
