# A chain of iterators shows what is hot

**Found by** a tester of compiled code. Below 800 calls of a function, `return()` passed on a chain of 9,987 `take`s while that function was interpreted, and of 10,204 once another space had made it hot. Beyond that the run ends with `limit_exceeded`, where 0.6.0 threw a `RangeError`. So does `instanceof` through 20,000 binds.

**Cause.** Depth is charged by hand for each recursion in C, and these two are charged too little. The machine's own stack overflows first, and its use differs between the tiers.

It tells one bit: whether some space with the same source has kept a function busy. Timing would tell the same, if a run could read a clock.

**Fix.** Both are charged more. That ends these two cases and not their kind, which would need a charge for every C function that can recurse, worked out at build time. The tester had tried 82 recursions.

**Test.** `the_engine_recurses_equally_deep_…`.
