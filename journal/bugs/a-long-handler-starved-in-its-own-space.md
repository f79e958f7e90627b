# A long handler starved in its own space

**Found by** the scheduler's test of starvation, on its first run. It has not been shown on real processes. While paused runs took all of a thread's room for them, a handler of several slices did not end for as long as two other programs of its space had such events.

**Cause.** Spaces wait for that room in a line, but any run of the first space could take it. That was always the next event of the program that had just freed it, or a newer waiter, which was put in front.

**Fix.** Room that a space has waited for goes only to a run that has waited. Among its long handlers, the oldest gets it.

**What failed.** The first rule alone still starved a handler that had lost its sandbox during a load.

**Cost.** While room is short, a new long run loses its first slice.

**Tests.** `starvation::no_work_starves_beside_a_few_programs_of_its_space` and `…_many_programs_…`.
