# A jump beside a cut link makes timers late

**Open. Found by** a tester of the fix for [clocks that were set right](clocks-that-were-set-right-were-not-followed.md). That fix brought it in. It was kept, since late timers are better than the early ones that it mends.

**How it shows.** Three stores run, and one link is cut. The clock at one end jumps 25 hours ahead. Timers of 2 s that this node sets are due 25 hours later, also after the link and the clock are mended.

**Cause.** After its own jump a node discards every time that another vouches for, even one that a majority has confirmed since.

**Left to try.** An answer says when its time was confirmed, and one from after the asker's jump counts.

**Test.** `known_issue_a_clock_that_jumps_beside_…`.
