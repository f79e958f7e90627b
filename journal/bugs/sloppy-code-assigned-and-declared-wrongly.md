# Sloppy code assigned and declared some variables wrongly

**Found by** a tester of the language, who compared random functions with Node.js 20. Deployed source is strict, so all of this needs `new Function` or an indirect `eval`.

| How it showed | Cause | Fix, in `build/corrections` |
|---|---|---|
| `with ({}) a = 1; let a` did not throw. | Inside a `with`, the engine assigns through an object that stands for the variable, and checked only reads of it. | Writes are checked too. |
| `catch (f) { eval("var f") }` declared nothing in the function. | The search for an existing variable stopped at that of the `catch`. | It goes past it. |
| `eval("var f = 7"); eval("var f")` lost the 7. This twin was found by reading. | Each declaration stored `undefined`. | It stores the value that is there. |
| A class or a strict function that assigned to the name of a sloppy function around it did not throw. | The engine went by the strictness of the named function. | It goes by that of the assignment too. |
| That assignment did not throw in a class's computed key either. | The engine keeps one strictness for each function, and the keys are code of the function around the class. | Each scope notes its strictness. |
| Inside a `with` it did not throw at all, and one to a constant threw before its value was computed, even with `\|\|=`. | The engine decided when it made the object that stands for the variable. | That object's property is read-only, and a write to it throws. |
| `catch (e) { eval("{ function e() {} }") }` overwrote `e`. Its twin, by reading, is a `with` whose object has `e`. | The function was assigned to the nearest `e`. | It goes past a `catch` and a `with`. |

**Checked**, before the last three fixes, with about 360,000 random functions, strict and sloppy. No strict one differs. The sloppy ones that we read differ in the order below, or where an `eval` declares the name of a parameter in a list with a rest parameter and no defaults. The language has one variable there, as we do, and Node.js has two.

Testing these fixes showed more: [a class's keys](a-classs-keys-ran-as-sloppy-code.md), [a block's function](a-blocks-function-reaches-too-far.md) and [an early assignment to a constant](an-early-assignment-threw-the-wrong-error.md).

**Cost.** None that is known.

**Tests.** `with_assigns_to_no_variable_before_its_declaration`, `an_eval_declares_its_variables_in_the_function`, `strict_code_cannot_assign_to_the_name_of_a_sloppy_function`, `sloppy_code_throws_for_just_the_assignments_that_it_must` and `a_blocks_function_in_an_eval_…`.
