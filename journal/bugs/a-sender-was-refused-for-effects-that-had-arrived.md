# A sender was refused for effects that had arrived

**Found by** a tester of events. Beside another's backlog, a program with nothing in the outbox got 429.

**Cause.** Between two counts, a minute apart, the leader added each send and took no delivery off.

**Fix.** It knows how many effects have left since the count, and refuses a program only if that is behind even without all of them. Where that changes the answer, it counts again. A program with no effects is never refused for them.

**Cost.** More counts while an outbox is near the limit.

**Tests.** `a_program_is_not_refused_for_effects_that_have_arrived`.
