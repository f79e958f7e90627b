# An endless loop over a derived value escaped the CPU limit

**Found by** a tester of programs. A handler wrote a document and read a derived value in a loop, and held its space for 24 minutes.

**Cause.** Each read after a write evaluates the value again, in a job with a CPU limit of its own. Nothing added those up.

**Fix.** An attempt's evaluations over its own writes share one second, after which the handler fails, and no `catch` sees it. The sum is kept with the attempt, so a run that is dropped and started again goes on from it. Each counts as at least 10 µs, for the executor's own work and so that the simulator's runs end too. The budget is apart from the handler's own second: one shared second would have failed a handler and a value that each take 0.6 s.

**Cost.** A handler that needed more than a second of such evaluations now fails.

**Test.** `a_loop_that_has_a_derived_value_evaluated_again_and_again_runs_out_of_time`.
