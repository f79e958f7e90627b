# A comparison was read as a type, and a function got a name

**Found by** the comparison with Node.js, and left at the time.

**`[a<0, 9>(b)]`** in a source with no name is valid in both languages, and was read as a call. Nothing in the text can decide it, so a deploy now refuses type arguments that would also make sense as comparisons, and says how to name the language. `ctx.get<number>(id)` and `f<"a" | "b">(x)` stay TypeScript, since as comparisons they compute nothing of use.

**`(f) = function () {}`** named the function, because the parser drops the brackets. `compile/nameless.rs` sees them in the positions, and puts the function in a comma expression.

**Tests.** `a_bad_source_is_refused_with_its_place` and `random_expressions_give_what_node_gives`.
