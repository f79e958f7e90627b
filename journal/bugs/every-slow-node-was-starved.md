# Every slow node counted as starved

In `--fault surge` on nodes of one core, all eight shards went from node to node every seven seconds, and the steady tenants lost 61% of their events.

A starved node hands over everything at once, whatever room the others have. It is known by its lanes' share of a core, which is read ten times a second. Admission had begun to read the thread's CPU time in
every round, into the same variable, so that share was always zero. Each reading now has its own.

The simulator and the unit tests both supply these shares themselves, so only real processes under load could show it.
