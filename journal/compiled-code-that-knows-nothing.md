# Compiled code that knows nothing

**The problem.** In 0.6.0 [compiled code](compiled-programs.md) [stored wrong values](bugs/a-hot-function-stored-another-rows-fields.md), [told of other spaces](bugs/a-run-guessed-another-spaces-formula.md) and
[needed more memory](bugs/a-run-that-fitted-its-memory-failed-once-hot.md) than the interpreter. Our comparisons had checked only the answers of small functions, in an engine without assertions.

**The rules now.** Code is right even if the translation knows nothing about any variable. Each limit stands once. Nothing that a run has made outlasts it. A function that cannot be compiled fails alone.

## The review

We read the whole compiler for a number with a width, or a fact that is assumed when it is not known.

| Place | What held it | Now |
|---|---|---|
| Slots from 128 on | Nothing | A first value frees nothing. |
| The 64 bits that tell a failure which operands to free | A limit in the guest alone | The translation checks the stack's height after each step. |
| Steps that hold one operand more than their instruction | That it was never stored | The frame has room for it. |
| A pattern's 16 bits for its place in the table | That no module had so many functions | Nothing is compiled beyond that place. |
| A frame's 12 bits for its captured variables | The limit on slots | They have a limit of their own. |
| `using`, whose instruction uses a variable behind the steps' back | Not examined | The interpreter takes the call over. |

None but the first was shown to give a wrong answer.

## Code from text

Keeping it by space and tenant was weighed. It needs a table of functions for each space, and it kept a second way to address every constant and name. We deleted it.
Functions that the top level makes from text are in the image, and are compiled like any other. [Later](code-from-text.md) such code was kept for each space.

## Depth

At first the parsers were to measure the real stack from their start. A test then showed that `((((…` overflows the machine's own stack before the guest's, and so they are counted by levels like the rest.
A charge of 64 bytes for a bound function overflowed that stack too. `join` took 880 bytes a level against a charge of 192, so we listed clang's frames of over 175 bytes, and charged those that can call a program's code, or a function on their way.

The real stack went from 1.5 to 3 MiB. Untouched pages cost nothing, but a reset searches 6,400 more marks: 0.11 µs in an optimised loop of its own, and 1 µs in a debug build.
Recursions end at other depths than they did. `JSON.parse` nests 23,530 deep where it reached about 18,800, and the parser takes 3,917 brackets.

## What it costs

`benches/runs.rs` ran each handler for 7 s and then timed it, three times in turn with 0.6.0's sandbox. Both hosts were debug builds, and their engines optimised as always. Figures are the median of the three best rounds, in µs, on a shared Xeon VM.

| Hot handler | 0.6.0 | Now |
|---|---|---|
| Empty | 7.8 | 9.0 |
| `fib(22)`, which is all calls | 1,351 | 1,380 |
| Edit distance | 1,620 | 1,628 |
| Sorting 2,000 rows | 768 | 769 |
| marked, 10 sections | 2,829 | 2,953 |
| zod, 3 lines, used three times at the top level | 23.6 | 24.3 |
| zod, 500 lines, the same | 1,285 | 1,292 |
| zod, 3 lines, not used there | 126 | 221 |
| zod, 500 lines, not used there | 1,362 | 2,167 |

So plain code pays up to 4%, and a package that makes functions in each run 60 to 75%. We had believed that one use at the top level spares zod that, and measured 179 µs against 83. Today's zod makes its function only at a schema's third use.

## The checked engine

The feature `checked` builds the engine with its assertions, poisons new frames and freed small blocks, and gives programs a count of live objects and of the peak. `scripts/test` runs the comparisons of programs with it too.
A second engine in every build would have slowed each build, and needed a choice of stencils at run time. The first build with assertions crashed as it started, and stopped doing so without the engine's debugging lists, which our allocation does not keep.

`tests/programs/frames.rs` writes random functions around each limit: 32, 128, 256 and 1,024 slots, 60 operands, 64 arguments or keys, and 12 KB of bytecode. Each runs interpreted, compiled, and compiled by a translation that remembers no variable.
