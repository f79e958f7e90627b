# A jump beside a cut link makes timers late

**Found by** a tester of the fix for [clocks that were set right](clocks-that-were-set-right-were-not-followed.md). That fix brought it in. It was kept, since late timers are better than the early ones that it mends.

**How it shows.** Three stores run, and one link is cut. The clock at one end jumps 25 hours ahead. Timers of 2 s that this node sets are due 25 hours later, also after the link and the clock are mended.

**Cause.** After its own jump a node discards every time that another vouches for, even one that a majority has confirmed since.

**Fix.** With [rounds](timekeeping-kept-old-times-as-proof.md), a node that hears too few asks the others for bounds from clocks that they read after its question. A timer that is set in doubt is held, so it is not late by the doubt.

**Tests.** `a_clock_that_jumps_beside_a_cut_link_yields_…`, `a_timer_that_is_set_in_doubt_takes_its_delay_…`.
