# A send with no delay ignored its own run's cancel

**Found by** a tester of the core. A send with a key and `delayMs: 0`, as `Math.max(0, due - Date.now())` gives, arrived although the same run then cancelled or replaced that key.

**Cause.** The store puts such a send straight into the outbox, and keeps no key for it.

**Fix.** At a run's end the sandbox leaves out each send without a delay whose key the run used again. The later effect still cancels an earlier run's timer of that key.
Making it a timer would have taken it out of the order of the run's other sends, and out of the count of hops.

**Cost.** A run that gave one key to several sends without a delay now makes only the last. The changelog has the step.

**Test.** `a_run_takes_back_its_own_send_that_has_no_delay` in `crates/sandbox/tests/programs/context.rs`.
