# An assignment to a constant before its declaration threw the wrong error

**Found by** a tester of [the fixes of sloppy code](sloppy-code-assigned-and-declared-wrongly.md). 0.2.0 has it too, also in deployed code.

**How it showed.** `a = 1; const a = 2` threw a `TypeError`, where the language has a `ReferenceError`.

**Cause.** The engine compiled every assignment to a constant to a plain throw.

**Fix.** `CONSTANTS` in `build/corrections/variables.rs` reads the constant first, with the instruction that any other read uses.

**Cost.** A function that assigns to an outer constant now captures it.

**Test.** `a_constant_cannot_be_reached_before_its_declaration`.
