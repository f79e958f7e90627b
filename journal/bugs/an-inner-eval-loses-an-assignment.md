# An `eval` inside an `eval` loses an assignment

**Open. Found by** a tester of [the fixes of sloppy code](sloppy-code-assigned-and-declared-wrongly.md), who compared random functions with Node.js. 0.2.0 has it too.

**How it shows.** In a handler, `eval("var b = 1; eval('b = 2'); b")` gives 1.

**Cause, by reading.** The engine's `add_eval_variables` marks local variables as captured only outside an `eval`, so the inner one gets a copy.

**Left to try.** Dropping that condition.

**Test.** `known_issue_an_eval_inside_an_eval_loses_an_assignment`.
