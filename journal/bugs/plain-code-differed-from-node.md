# Plain code differed from Node.js

**Found by** a tester of programs, who compared stored results with those of Node.js.

| Code | Gave | Fix |
|---|---|---|
| A CommonJS file that assigns a parameter and reads `arguments` | The strict result | The bundler marks such files with a directive, which the engine heeds. `new Function` would have cut them off from the bundle's other files. |
| `RegExp.$1` | `undefined` | Each match notes its groups' places, unless one of our own globals made it. |
| A boxed number with its own `valueOf` | The inner number | It is converted as `JSON.stringify` does. |
| A spread of 70,000 arguments | An error | A frame counts them in 32 bits. |
| luxon's locale weeks and weekends | Those of ISO | `Intl.Locale` has `getWeekInfo`. As in the present standard, it has no `minimalDays`. |
| A weekday with an hour, in German | 3 PM | ICU4X's pattern is replaced if its clock is not that of the hour alone. The comma between them is ours. |
| 9999-12-31 | An error | It is worked out 400 years earlier. |
| `return()` at a `yield` within a loop's pattern | An iterator left open | The parser learns only later whether the loop has `of`, so it leaves a gap for the closing and fills it then. Looking ahead for `of` cannot tell it from a variable of that name. |
| Parameter properties, with `super()` inside `try` | A `ReferenceError` | Their assignments are moved behind it, as `tsc` does. |

**Cost.** A successful match keeps its text alive until the next. Derived values and indexes that met these cases change when they are next computed. A bundle needs a new deploy.

[Settled later](../settled-leads.md): zones' aliases, `year: "2-digit"` alone, and a spread that closes an iterator which threw.

**Tests.** `rarer_forms_give_what_they_do_in_node`, `a_commonjs_file_is_strict_only_if_it_says_so`, `a_generator_that_ends_within_…`, `parameter_properties_are_set_…`.
