# A class's keys ran as sloppy code

**Found** while testing [the fixes of sloppy code](sloppy-code-assigned-and-declared-wrongly.md). 0.2.0 has it too.

**How it showed.** In a sloppy function, `class { [Object.freeze({}).a = 1]() {} }` did not throw. Nor did a failed `delete`, or an assignment to an undeclared name after `extends`, and an `eval` there was sloppy.

**Cause.** Keys and heritage run in the frame of the function around the class, and at run time the engine asks the frame whether it is strict.

**Fix.** `CLASSES` in `build/corrections/sloppy.rs` makes the frame strict from the start of the class to its end. A throw or a generator's `return()` can leave early, so each `catch` and `finally` resets it too. Only a flag changes.

**Cost.** One store for each `catch` or `finally` that is entered.

**Test.** `a_classs_keys_are_strict_and_the_code_after_it_is_not`.
