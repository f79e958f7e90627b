# A `let` clashed only with the first `var` of its name

**Found by** a tester of [the fixes of sloppy code](sloppy-code-assigned-and-declared-wrongly.md). Only `eval` and `new Function` show it, since a deploy checks its source itself.

**How it showed.** `var a; const a = 1` gave no `SyntaxError` if the name had been declared before: by a `var` outside the block, a parameter, or a block's function. Nor did `const a = 1; function a() {}` in a sloppy `eval`.

**Cause.** The engine noted only the block of a name's first declaration, and did not check the functions of a sloppy `eval`.

**Fix.** `DECLARATIONS` in `build/corrections/variables.rs` notes the block of the latest `var`, for parameters too, and checks those functions. A block's function is now [declared after parsing](a-blocks-function-reaches-too-far.md), so it hides nothing.

**Cost.** Such text, which Node.js refuses too, no longer runs.

**Test.** `a_lexical_variable_clashes_with_every_var_in_its_block`.
