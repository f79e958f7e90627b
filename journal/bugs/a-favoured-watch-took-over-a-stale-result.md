# A favoured watch took over a stale result

**Found by** a model's review of the change that [keeps watched queries' results](../watched-queries.md), before any release.

**How it showed.** A slow watched query's update had a seq past a write, and a count from before it.

**Cause.** Its answer rode with a wave, and a direct write under its index overtook that wave. The call started again, still favoured, and took over
the result that it had just left. Whoever takes a result over hears nothing from its indexes, and must check that they are current before it answers.
A favoured call makes no such check, since it expects to be spoiled. So it answered while the index was behind.

The random test did not meet this. Nor did two scripted attempts in which events starved the query, probably since those spoiled the result again.
It showed once the query was favoured for its slowness alone, and the index had to wait for a load.

**Fix.** A favoured call takes over no result, and runs again.

**Test.** `a_favoured_watchers_answer_holds_the_write_that_overtook_its_wave`.
