# Posts crawled at a leader that reached few machines

**Found by** a tester of the [poll that confirms the time](a-missed-suspend-is-believed-for-a-moment.md), which brought it. Among ten stores, a leader that reached three held every post for 5 s, for as long as the cut lasted.

**Cause.** A poll needs five clocks, or as many as agreed when the node last asked all. The three stores that it asked answered every round, so it never asked all, and only the end of a round closed a poll. A twin: a poll went to the same eight machines unless they were silent, so slow machines and wrong clocks among them held up every call too.

**Fix.** A poll that has been open for 1.5 s starts a round that asks all. A node that then has under five clocks asks all in every round, so it needs five again once a cut heals. A poll that is repeated turns to other machines, and those that it missed come after the rest from then on.

**Cost.** The first calls after such a cut, or after a start within one, still wait about 3 s. A node that reaches under five clocks asks every store once in 5 s. Its polls rest on the clocks that it reaches.

**Tests.** In `node/src/timekeeping/tests/`: `a_call_waits_for_no_round_at_a_store_that_reaches_few_of_many`, `a_call_waits_for_no_round_if_the_next_machines_…` and `polls_need_five_clocks_again_…`.
