# A failover after a restore called the roll

**Found by** running `an_executor_that_outlives_a_restore_…` under load, where it hung in 2 of 12 runs.

**How it showed.** All stores were put back to before a recovery, and an executor kept running. When the controller's store then died, the next controller waited for that store, and so did the executor's reads.

**Cause.** Two of the stores had not run since their snapshots, so they were proved current, and no era began. The executor's map raised the version to that of the lost history.
A map with no stored era is judged by its version, so the next controller took its own term for a new era, which needs a roll call.

**Fix.** A controller stores its era before any version that would suggest another.

**Tests.** That one, which meets the case only if the store that it kills is the controller, and `a_version_that_is_raised_in_the_first_era_…`.
