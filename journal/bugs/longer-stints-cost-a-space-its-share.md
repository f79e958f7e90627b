# Longer stints cost a space its share

**Found by** a tester of the core, on busy cores. Beside 40 spaces of long handlers on one thread, a quiet space's small queries got 503, and its trivial events waited for seconds.

**Cause.** The rota set a space back by one pass for each 0.5 ms of its stint. Among spaces that all use whole slices, a stint twice as long as theirs so cost five passes and not two. On a busy host, chance alone makes such differences.

**Fix.** Beyond one slice, a space is set back by a pass for each mean stint of the line. In one pair of runs side by side on a crowded host, the slowest event took 0.8 s against 2.6 s, and none of 17 queries got 503, against 3 of 20.

**Left.** A space with any long run gets only an equal share, and its short events wait for its stints too. With seven kinds of long work at once in that space, its queries still got 503 on that host.
In simulated time, a query of five slices beside 40 looping spaces takes up to 0.25 s, and 1.3 s with seven loops in its own space. That is what its share allows.

**Tests.** `a_space_whose_slices_are_longer_than_its_neighbours_gets_as_much_time`, `a_query_gets_its_spaces_share_…`.
