# A block's function reaches too far in sloppy code

**Open. Found by** a tester of [the fixes of sloppy code](sloppy-code-assigned-and-declared-wrongly.md). 0.2.0 has it too.

**How it shows.** After `var b = 0; { { function b() {} } let b = 4 }`, and after `{ b = 1; function b() {} }`, `b` is a function. In Node.js it is a number.

**Cause, by reading.** The engine hoists in one pass, before it has seen a later `let`. And it copies out the function itself, not the present value of the block's variable. No patch has been tried.

**Test.** `known_issue_a_blocks_function_reaches_too_far_in_sloppy_code`.
