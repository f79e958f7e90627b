# Runs that waited for loads stopped other programs, and their reads had no total bound

**Found by** a tester of the core, and a reading of the manual. Twenty programs each read 3 MB and then met an outage. A program that read nothing did not start until the outage was over.

**Cause.** A waiting run kept all that it had read, so the lane stayed short of memory. A space then has only 16 handlers under way, and the waiting ones counted. Nothing held back runs that had begun, so each could go on to 256 MiB.

**Fix.** While memory is short, a job whose load has failed, or that has not moved for 1 s, no longer counts, and lets go of its reads if those are over 1 KiB. That second doubles each time, so a run with many slow loads still ends. From 16 MiB beyond that shortage, one job on a lane may read more than 2 MiB, and the others take turns.

**Cost.** A run that was set aside loads and runs again from its start. Under a shortage, large runs go one at a time.

**Not bounded by this.** [Smaller runs and loads in flight](many-small-runs-filled-the-memory.md).

**Tests.** `runs_that_wait_for_a_load_let_go_of_their_reads_…`, `runs_that_each_read_much_take_turns_…`, `a_run_with_many_slow_loads_ends_…`.
