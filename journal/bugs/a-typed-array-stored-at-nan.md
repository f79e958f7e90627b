# A typed array stored a value at `NaN`, and three texts were misread

**Found** while checking [the fix of a block's function](a-blocks-function-reaches-too-far.md), by test262's sloppy scripts and by random functions.

| How it showed | Cause | Fix |
|---|---|---|
| After `a[NaN] = 7`, a typed array had that property. | The engine took `NaN` for an ordinary name. | It is an index that is out of range. |
| A deploy refused `[a = Math.max(...arguments)] = b`. | Oxc takes any `arguments` or `eval` inside a pattern for its target. | That check is left to the engine, which a deploy runs too. |
| `eval` refused a field `get` with a generator on the next line. | The engine expected a getter's name. | A `*` ends the name. |
| `eval` ran `1 + [a] = b`. | The engine took a pattern wherever `=` followed. | A pattern must start its assignment. |

The first fix broke one case of test262: strict code inside a `with` assigns to a deleted `NaN` whose object inherits from a typed array. Such an assignment now asks first whether the name is still there, as the language says.

The second fix let a class or an import be named `eval`, as its tester found. Oxc's check now stays for declarations.

**Left.** Sloppy `f() = 1` is a `SyntaxError`, where Node.js throws a `ReferenceError` once it runs. The language allows both.

**Cost.** None that is known.

**Tests.** `a_typed_array_stores_nothing_at_nan`, `a_default_in_an_assignment_may_read_arguments_and_call_eval`, `text_that_is_compiled_in_a_run_keeps_to_the_grammar` and `a_bad_source_is_refused_with_its_place`.
