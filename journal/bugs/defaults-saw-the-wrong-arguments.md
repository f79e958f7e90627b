# A parameter's default saw the wrong `arguments`

**Suspected** of the compiler's transforms, for `arguments` in a destructuring default. A developer compared 41 such expressions with Node.js 20, deployed as JavaScript, as TypeScript and through `new Function`. The compiler changed none: it strips types and lowers nothing. But two differed in the engine.

**Cause.** In strict code, a direct `eval` in a default was not given the function's `arguments`, so it threw or read those of an outer function. In sloppy code, which only `new Function` and an indirect `eval` make, the defaults shared the variable with a `var arguments` of the body.

**Fix.** Three corrections of the engine, in `build/corrections/parameters.rs`. They cost nothing.

**Twin.** A tester of programs found that in sloppy code an `eval` inside an arrow in a default still had no `arguments`. The correction for inner functions applied only to strict code. It now hands over the function's own variable in both.

The tester also saw that sloppy code could not declare `arguments` anew. That led to [a wider bug](defaults-had-their-own-parameters.md), whose fix has replaced two of these corrections.

**Test.** `the_defaults_of_parameters_see_their_functions_arguments`.
