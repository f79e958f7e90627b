# A run guessed another space's formula

**Found by** a tester of compiled programs. Two spaces shared a program that gave stored formulas to `new Function`. One found the other's among 100 guesses, since `JSON.parse` nested one level deeper within a call of that guess.

**Cause.** The code that runs made from text was kept by the program's source, and not by space. Recursion in C measured the real stack, of which a compiled call takes less.

**Fix.** Such code is neither kept nor compiled, and recursion in C is charged fixed costs. [The journal](../compiled-code-that-knows-nothing.md) has what that costs. It has [since](../code-from-text.md) been kept for its own space alone.

**Tests.** `no_code_is_made_from_the_text_of_a_run`, `the_engine_recurses_equally_deep_below_compiled_calls` and `calls_nest_equally_deep_whether_compiled_or_not`.
