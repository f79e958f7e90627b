# A stale value failed a handler that wrote nothing that it reads

**Found by** a tester of the core. A handler read a value of 350 ms between 20 unrelated writes. It took 4 ms if the value was current, and failed with `limit_exceeded` if a client had just written the value's input.

**Cause.** Only a current value's inputs tell whether a handler's writes reach it. So a stale one was evaluated privately after each write, at the handler's expense, while the shared evaluation rested. The limit of bytes read had the same fault. And a value with too many inputs was an error if current, but not if stale.

**Fix.** A handler that has evaluated a stale value does not fail for these limits. It starts again and waits for the shared values, so it ends as if they had been current. If one of them fails for a load, the handler goes back to evaluating, since its writes may avoid that load.

Always waiting would be simpler. But a handler mostly reads values that it has just changed, so each would run twice, and wait for loads that it does not need.

**Cost.** Such a handler may spend its second for derived values before it starts again. One that really passes the limit may run twice.

**Tests.** Those of `crates/lab/tests/scheduler/stale.rs`. The random tests also passed 1,500 seeds with every handler made to wait from its start.
