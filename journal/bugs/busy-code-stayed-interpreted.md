# Busy code stayed interpreted

**Found by** a tester of compiled programs, in three forms. The last was found by reading.

| Form | Cause | Fix | Test |
|---|---|---|---|
| A `do` loop, or a `while` that ends with an `if` | Only a jump back without a condition counted as a turn. | All count. An event of 430 ms now goes down to 50. | `every_kind_of_loop_is_counted` |
| Any function beside a `switch` of 170 cases | That one exhausted the worker. The whole batch was dropped, and the next try needed 2,048 times the heat, even if the worker had only been killed. | A batch that fails is divided, and a function that fails alone is no longer counted. An event of 780 ms now goes down to 90. | `a_function_that_is_too_much_for_the_compiler_fails_alone`, `a_compiler_that_was_killed_is_asked_again` |
| A module that logs or reads the time as it loads | It has no snapshot to add code to. | Its image holds the module as it has been read, and each run evaluates that. Its indexes' functions stay interpreted, since their batches take a snapshot of their own. | `a_module_that_each_run_evaluates_is_compiled_too` |
