# An `eval` inside an `eval` lost an assignment

**Found by** a tester of [the fixes of sloppy code](sloppy-code-assigned-and-declared-wrongly.md), who compared random functions with Node.js. 0.2.0 has it too.

**How it showed.** In a handler, `eval("var b = 1; eval('b = 2'); b")` gave 1.

**Cause.** The engine's `add_eval_variables` marked local variables as captured only outside an `eval`, so the inner one got a copy.

**Fix.** It always marks them. A frame's room for captured variables is counted by the same step.

**Cost.** An `eval` that calls `eval` needs one more pointer for each variable.

**Test.** `an_eval_inside_an_eval_shares_its_variables`.
