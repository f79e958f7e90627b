# A block's function reached too far in sloppy code

**Found by** a tester of [the fixes of sloppy code](sloppy-code-assigned-and-declared-wrongly.md). 0.2.0 has it too. The last three rows were found by reading.

| How it showed | Cause | Fix, in `BLOCK_FUNCTIONS` of `build/corrections/sloppy.rs` |
|---|---|---|
| After `var b = 0; { { function b() {} } let b = 4 }`, `b` was a function. | The parser hoisted before it had seen the later `let`. | It leaves a mark, and the decision follows when the whole function has been parsed. |
| `let e; eval("{ function e() {} }")` threw. | The parser did not look at the variables around the `eval`. | The same decision does. |
| After `{ b = 1; function b() {} }`, `b` was a function. | The function itself was copied out. | The present value of the block's variable is. |
| Of two functions of one name in a block, the first was copied out. | The second took the first for a `let`. | Only the blocks around it count. |
| The condition of `if (b) function b() {}` saw the function. | The whole `if` was one block. | Such a clause has its own. |
| `l: function b() {}` at a function's top was not hoisted, and clashed with `var b`. | It was taken for a block's function. | It is an ordinary declaration. |

**Memory safety.** The mark holds a variable's index, which the parser has just made and which never changes. It is removed before the code runs. No pointer into the list of variables is kept while that list grows.

**Checked** together with the fixes of [a class's keys](a-classs-keys-ran-as-sloppy-code.md), [constants](an-early-assignment-threw-the-wrong-error.md), [clashing names](a-let-clashed-only-with-the-first-var.md) and [an inner `eval`](an-inner-eval-loses-an-assignment.md). The corrected engine was built natively with AddressSanitizer, which reported nothing. There, 22,720 scripts of test262's `language` and `annexB/language`, sloppy ones included, pass and fail just as before. Of 92,000 random functions, 3,176 now agree with Node.js 20, and 15 differ.

Those 15 have a function in a block within a block that has a function of the same name. The language keeps the inner one in its block, as we do. Node.js hoists it, and so fails test262's `block-decl-nested-blocks-with-fun-decl.js`. Five of them had agreed by chance.

**Cost.** None that is known.

**Tests.** `a_blocks_function_is_hoisted_past_no_lexical_variable` and `a_blocks_function_is_copied_out_as_it_is_at_its_declaration`.
