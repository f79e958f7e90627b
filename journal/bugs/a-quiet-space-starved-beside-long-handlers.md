# A quiet space starved beside long handlers

**Found by** a tester of events. An event of 20 ms had not run after 45 s.

**Cause.** A run of several slices needs room to be paused, and the space that freed such room took it again at once.

**Fix.** Spaces wait for it in a line.

**Cost.** Room can stand unused for 100 ms if the first in line no longer wants it.

**Tests.** `a_quiet_space_gets_room_for_a_long_run_…`.
