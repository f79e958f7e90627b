# Optimistic calls lost their order

**Found by** a tester of the clients. Tick, untick and clear ran as tick, clear, untick. An earlier text also won after `close()`, before a watch's first state, and across two programs.

**Cause.** The client guessed from the watched values whether order mattered, by trying an edit first and last. It released waiting calls at `close()`, and at an acceptance, which orders only one program's events.

**Fix.** `order.ts` chains every optimistic call: behind the acceptance of earlier ones to its program, and behind the end of all others. A call that ended with its outcome unknown keeps its turn, and is settled when a later one waits. An aborted one must not be sent again, so an empty commit uses up its key; nodes let any token that may post do that. If a node refuses that too, as for an expired token, later calls go ahead.

It costs a round trip for each call, and a call that cannot be settled holds up the later ones. Having the cluster enforce "after this key" would save the round trips, but needs a new message, and was not built.

**Tests.** `sdk/test/order.test.ts`, which replaces a test that required calls to overtake each other, and "the edit of a listener's call follows…".
