# Sloppy code assigned and declared some variables wrongly

**Found by** a tester of the language, who compared random functions with Node.js 20. Deployed source is strict, so all of this needs `new Function` or an indirect `eval`.

| How it showed | Cause | Fix, in `SLOPPY` of `build/corrections.rs` |
|---|---|---|
| `with ({}) a = 1; let a` did not throw. | Inside a `with`, the engine assigns through an object that stands for the variable, and checked only reads of it. | Writes are checked too. |
| `catch (f) { eval("var f") }` declared nothing in the function. | The search for an existing variable stopped at that of the `catch`. | It goes past it. |
| `eval("var f = 7"); eval("var f")` lost the 7. This twin was found by reading. | Each declaration stored `undefined`. | It stores the value that is there. |
| A class or a strict function that assigned to the name of a sloppy function around it did not throw. | The engine went by the strictness of the named function. | It goes by that of the assignment too. |

**Checked** with about 360,000 random functions, strict and sloppy. No strict one differs. The sloppy ones that we read differ in the order below, or where an `eval` declares the name of a parameter in a list with a rest parameter and no defaults. The language has one variable there, as we do, and Node.js has two.

**Still open.** An assignment to a function's own name does not throw in a class's computed key, nor in a strict function inside a `with`. Inside a `with`, an assignment to a constant throws before its value is computed, so also where `||=` would assign nothing.

No patch was tried for these, since none is small. The engine keeps one strictness for each function, and a class's keys are code of the function around it. Inside a `with` it must decide whether to throw when it makes the object that stands for the variable, because no instruction makes a read-only one. Throwing there for a function's name would only trade the first fault for the second. Both need new instructions.

**Cost.** None that is known.

**Tests.** `with_assigns_to_no_variable_before_its_declaration`, `an_eval_declares_its_variables_in_the_function`, `strict_code_cannot_assign_to_the_name_of_a_sloppy_function` and `known_issue_sloppy_code_throws_for_just_the_assignments_that_it_must`.
