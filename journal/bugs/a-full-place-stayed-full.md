# A continuous backup's full place stayed full

**Found by** a tester of the operator's tools. When the first file that did not fit was a point's own, `backup --follow --keep` neither added nor deleted a point again. From reading, the same held after damage, when the whole cluster had to be taken anew.

**Cause.** A point's file is tried in a loop of its own, which began no upkeep. Upkeep also needed a point to build on.

**Fix.** That loop runs the upkeep. Without a point to build on, a failed attempt sweeps too, but spares the last point whose files are all sound, however old it is.

**Cost.** That sweep reads the files, as often as a sweep is due.

**Tests.** `old_points_go_while_a_points_own_file_cannot_be_written`. `beside_damage_old_points_go_but_for_the_last_that_can_be_restored` covers the second sweep, but not the command's call of it.
