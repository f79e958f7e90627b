# A second dispute makes an event earlier

**Open. Found by** the simulator's [judge of handlers' times](the-checker-passed-wrong-times.md), in 1 of 300 seeds with `--one-wrong-clock`. Four handlers were shown a time 2 s before their events' acceptance.

**Cause**, by that seed's clocks and the code. An executor finds the age of another node's event by a dispute that it has seen, and knows a dispute only by how far its clocks were apart. One clock was 2.5 s behind, and three seconds later 2.7 s ahead. The executor took the second dispute for the event's, and so the slow clock's time for the right one.

**Fix.** None has been tried. Refusing a dispute that began after the event would mend this order of jumps. But nodes learn of one dispute at different times, so more handlers would then get too late a time.

**Test.** `known_issue_a_dispute_as_wide_as_an_events_own_makes_it_earlier`.
