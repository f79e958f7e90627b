# A large value that kept shrinking starved other handlers

**Found by** a tester of the core. Clients shortened a value that was too large for its triggers with each write. An unrelated handler of 250 ms then waited up to 7 s.

**Cause.** The holder remembered one refused length, so it sent each shorter value, and since e7706d5 each refusal withdrew all runs.

**Fix.** The holder [judges the value itself](a-handler-saw-a-value-that-is-an-error.md), so no wave is refused for it. The cost is told there.

**Test.** `a_large_value_that_shrinks_costs_no_wave`.
