# Defaults and body each had their own parameters

**Found by** testers of programs, in sloppy code: `eval("var arguments = 4")` and a block's `function arguments() {}` left `arguments` as it was, and an `eval` hid a parameter of that name. A developer who traced those found the wider bug, which deployed code has too: `((a, get = () => a) => { a = 7; return get() })(1)` gave 1, and `((a, b = a++) => a)(6)` gave 6.

**Cause.** The engine gave a function with defaults two sets of variables, one for the defaults and one for the body. The language has a second variable only where the body declares it with `var`. Beside that, an `eval` made the engine add `arguments` and the function's own name as variables, even where they hid another, and in an order in which its declarations missed them.

**Fix.** `build/corrections/parameters.rs`, with `guest/parameters.h`. The body reaches into the scope of the defaults, and a `var` starts as a copy.

**Checked** against Node.js 20 with 72,864 functions, the product of lists of heads, parameters, defaults, bodies and ways to read. 279 differ, of two kinds. In one the engine throws a `SyntaxError` and gives no value, as the language demands for `eval("var arguments")` in a default. In the other, an `eval` declares the name of a parameter in a pattern without defaults. The language has one variable there, as we do, and Node.js has two.

**Cost.** In a function with defaults, each use of a parameter checks that it has a value, as that of a `let` does.

**What failed.** A tester of this fix compared random functions with Node.js, and found that a generator made the copy for a `var` at its first `next()`, since only then does it enter its body. It now makes it at the call. The tester also found an older fault: `function (a = class b {}, b) {}` was refused, because the search for duplicate parameters met the class's inner name. It now keeps to the parameters' scope.

**Tests.** `a_body_shares_its_parameters_with_their_defaults`, `sloppy_code_can_declare_arguments_anew`, `a_generator_copies_a_redeclared_parameter_at_its_call` and `a_class_among_the_parameters_may_have_the_name_of_one`.
