# Steady commits that skip triggers shut out all other writes

**Found by** a tester of the fix for [skipped triggers](skipped-triggers-fired-for-derived-values.md). With a trigger on a derived value, 200 skipping commits a second and nodes 10 ms apart, an ordinary write and a deploy got 503 for 20 s. Steady ordinary commits did the same to a skipping one.

**Cause.** A change of one kind was refused until followed values had caught up with the other kind, whose commits were still taken. So the values never caught up.

**Fix.** The leader keeps a line for the space, of skipping commits, other changes, and handlers. A change that has to wait is held, and holds back later ones of the other kind. The wave that brings the values up to date lets all of the first party in at once, so success does not depend on when a client tries again. Handlers join the line when a wave is refused for its writes, and keep their place until the events that waited then are handled, or for 500 ms after their first commit. Ending their turn after one wave, or after the refused runs, let only 5 to 8 events a second through. The line is in memory only: the rules still refuse what comes too early.

**Cost.** Where both kinds flow, each waits for a round trip to the executor. A change that got 503 at once may now wait up to 8 s for each party ahead of it, and 8 s for the values.

**Slow values.** At first, a party that had waited 8 s got 503 and the next went on, which put the values behind again. So values that needed longer shut the other kind out after all. Now a party that waits in vain for the second time within a minute keeps its place: all held changes get 503, and the other kind stays held back. It loses the place if none of its changes has come back after 8 s more. Handlers keep theirs at once, since the commit that they wait for has been taken. So one attempt costs the others no more than before, but a client that keeps repeating a change holds up the other kind for as long as the values take. Without an executor nothing is held.

**Tests.** `a_steady_flow_of_one_kind_of_change_lets_the_other_kind_in`, `handlers_and_both_kinds_of_change_all_get_on`, `a_change_that_is_repeated_gets_in_however_long_the_values_take`, `handlers_keep_their_place_…`, and the others in the store's `alternation.rs`. `an_import_waits_for_followed_values_but_not_for_others_and_fires_nothing` now expects the import to be held and taken, where it expected 503 first.
