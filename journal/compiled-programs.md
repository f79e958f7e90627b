# Compiled programs

**The problem.** The benchmark's handlers are tiny, and users' are not. Eight handlers that sort, match, parse, validate with zod and render with marked took
23 times as long as under V8, and a validation of three lines cost more than two whole events. The aim was a quarter of the time, and 60 µs for that validation.

This is how it was built for 0.6.0. [Since then](compiled-code-that-knows-nothing.md), code that runs make from text is no longer kept, and depth is counted in C too.

**The eight are now about four times as fast: 4.2 by their best rounds, and 3.9 by their medians.** Eleven packages that were never profiled gained 2.8 and 2.3.
**The small validation takes 170 µs, so that aim was missed.**

## Method

`benches/runs.rs` ran each handler in a loop, with the reset. Figures are µs of CPU time in the best round of two to four executions, on a shared Xeon VM at a load of about 80, with the
rivals side by side. Medians there are up to 1.7 times the best, so differences under a tenth are noise. `COMPILING=never` gives the interpreter's column.
For the last, all that three runs had called was compiled before the timing.

| Handler | Before | Interpreter | Compiled | Gain |
|---|---|---|---|---|
| Sorting 2,000 rows | 4,728 | 3,963 | 1,805 | 2.6 |
| Regular expressions | 7,214 | 5,194 | 1,429 | 5.0 |
| JSON | 3,768 | 1,717 | 1,216 | 3.1 |
| Edit distance | 10,982 | 8,552 | 1,838 | 6.0 |
| zod, 3 lines | 572 | 445 | 169 | 3.4 |
| zod, 500 lines | 7,094 | 4,988 | 1,984 | 3.6 |
| marked, 1 section | 714 | 637 | 194 | 3.7 |
| marked, 30 sections | 27,829 | 11,934 | 3,406 | 8.2 |
| **Geometric mean** | 4,286 | 2,907 | 1,031 | 4.2 |

| Held out | Before | Interpreter | Compiled | Gain |
|---|---|---|---|---|
| valibot | 834 | 573 | 252 | 3.3 |
| ajv | 1,407 | 1,052 | 485 | 2.9 |
| date-fns | 3,656 | 1,983 | 1,138 | 3.2 |
| lodash-es | 14,016 | 10,340 | 4,393 | 3.2 |
| mustache | 2,436 | 1,492 | 829 | 2.9 |
| handlebars | 7,122 | 4,336 | 3,184 | 2.2 |
| markdown-it | 5,954 | 5,090 | 1,918 | 3.1 |
| papaparse | 6,681 | 4,199 | 2,847 | 2.3 |
| decimal.js | 2,675 | 2,263 | 812 | 3.3 |
| immer | 3,594 | 2,902 | 1,446 | 2.5 |
| yaml | 17,133 | 13,220 | 8,269 | 2.1 |
| **Geometric mean** | 4,182 | 2,952 | 1,499 | 2.8 |

Tiny handlers gained 3 to 7%, and not the third that was hoped for: the small run took 17.8 µs and takes 16.6, and a derived value 6.8 and 6.6.

**The whole cluster** ran `bench packages --scale 0.25` at 4,000 events a second, more than it can take, with three nodes on two cores each. Both were built without a profile, and the old one is 1b8253b4.

| | Completed a second | An event's CPU, µs | Of that in lanes |
|---|---|---|---|
| Before | 1,387 | 3,858 | 3,528 |
| After | 3,701 | 1,130 | 1,007 |

At 500 a second on three shared cores, lanes took 2,885 µs and 1,227, and every answer was right. That handler takes 2,400 µs in a loop before, and 940 after. It goes through
2.5 MB of machine code, most of it once, so we take it to be bound by fetching that.

## Where the time went, and the roofline

| Handler | Before |
|---|---|
| Sorting, edit distance, zod with 500 lines | 50 to 65% or more in the interpreter's loop. The rest was spread over allocating, adding properties and freeing. |
| marked | 56% in the matcher of regular expressions. It tried a pattern that starts with `^` at every place of the text. |
| zod with 3 lines | About a third in the parser, since zod makes a function from text, and each run did so again. |
| JSON | A call for each byte written, and a search of the table of names for each key read. |

An instruction of the interpreter costs about 17 machine instructions to dispatch, and then counts and stores each value. Compiled, reading a variable is one load,
and reading a field about 16 instructions. So the bound for code without knowledge of types is about a third of the interpreter's time, plus the built-ins, which
stay. V8's other factor of five comes from types, inlining and objects that it never allocates. All three need state that warms up, which a run here cannot keep.

## The trade-off: a better interpreter, or compiled code

Both were built, and both stay, since they add up. The interpreter still runs the first 20 ms of every hot program, all cold ones, and all generators.

**The better interpreter** is "Give the engine's common operations short paths: blocks, objects, arrays and patterns", and the commit of "more of the common operations".

| Change | What it gains by itself |
|---|---|
| No search for a pattern that starts with `^` | marked's 30 sections went from 27,800 to 11,900, and by the profile mostly through this |
| `test`, `exec`, `replace` and `split` without the language's protocol, if nobody has changed it | With the allocator, 7,200 to 5,200 for the patterns |
| JSON: sixteen bytes at a time, and the next key guessed from the last object of that shape | About 3,000 to 1,700 |
| Small blocks without accounting, objects from ready shapes, freeing without the queue | A fifth to a third on what allocates. These were not measured apart. |
| Adding to a long text in a buffer with room to spare, tests, globals, and a variable's field in one step | Within the noise |

**Inline caches were not built.** Each run starts from the image, so a cache would be cold in each, and filling it would mark cards. Shapes that a run makes have no
fixed address to bake in, and zod's sites see dozens of shapes. So a name's hash became a constant, small tables are half empty, and compiled code probes once.

**Compiled code** is "Compile hot functions and regular expressions to machine code, by way of WebAssembly".

| Option | |
|---|---|
| Compile the whole module at its deploy | Compiling takes about 0.1 ms and 75 bytes for each step. zod's hot functions had 5,600 steps, and by its size the bundle has some forty times as many. Not built. |
| Write each instruction's WebAssembly in Rust | The engine's layouts would stand twice. |
| Stencils: C functions that clang compiles with the engine, and that the host pastes | Built. The guest names stencils, and Rust knows only a stack, slots and jumps. |

- A compiled function keeps its variables in a frame like the interpreter's. So a rare instruction is done by the interpreter, and after an exception or at a `finally` it takes the rest of the call. No `catch` is compiled.
- A value is not counted while something else is known to hold it. `a.b.c` touches no count, and so marks no card.
- A regular expression becomes a backtracking matcher with a table for each class. It skips the choices that the next character rules out, and keeps none for `x*` if what follows cannot start with `x`.
- Generators and `async` functions are not compiled, only what they call. That may be why yaml gains least.

A module is compiled once its runs have made 200,000 calls or turns of loops within a minute. One thread and one worker process do that at a lower priority, for one module
at a time. marked took 2 s and 1.6 MB, and zod 0.6 s and 0.5 MB. The code counts in the cache of modules, and one module's may take an eighth of it. A small module is left
alone unless a run makes 1,000 calls, since it would need a machine of its own.

## What keeps runs apart

| Worry | Answer |
|---|---|
| A subverted engine describes hostile code | Whatever the steps say, the result is validated and gets its marks from the same pass as the engine. It imports only the engine's own functions. Cranelift does now compile what a tenant can influence, though only as a choice of stencils and constants. |
| A run poisons the next image | The image is made in a clean machine. A run gives only addresses, which count if they are a function's or a pattern's there too. |
| A text for `new Function` or `new RegExp` holds a tenant's data | It never enters an image, although that would be faster. The host gives its bytecode only to a run that shows the whole text, and its machine code asks for a secret that comes with it. Each text is compiled in a machine of its own. |
| A program counts how deep it can recurse | Frames are charged fixed costs, and the real stack has half as much room again. A test compares eleven ways to recurse. Recursion in C does differ: under 2,000 calls, `JSON.parse` nests 14,417 deep cold and 15,617 hot. |

What is left to learn, and only by taking over the engine, is which of the module's own functions are hot, and whether a text that one already knows has been compiled.
A program's CPU time shows the same. So a run that is close to its CPU limit can fail cold and pass hot.

The comparison with Node.js runs each topic in the interpreter and compiled, and has two more: patterns as literals, and expressions that runs make from text. Beyond the suite's seeds,
150 of statements, 150 of patterns and 60 of expressions agreed when compiled.

## Marks

A mark now covers 64 bytes of the next card, and a write within 48 bytes of an address that every path has marked needs none. Setting up a frame or an object
takes two marks in place of a dozen. This came with the compiler, and was not measured apart.

## What failed, and wrong guesses

- We kept the first shape of every prototype, and so the prototype. A loop that made a class for each item ran out of memory. Now only prototypes that are older than the run count.
- The short path for `in` turned the engine's -1 into `true`, and so lost what a proxy's trap threw. The conformance suite test262 showed it, and our comparison with Node.js had no such trap.
- Uncounted values broke an assumption of the engine's. It kept the flat copy of a joined text only if the text had a second holder, so compiled code copied it for each `charCodeAt`. A run of 70 ms then failed its CPU limit once hot. No comparison of answers could show that.
- A getter's result stayed alive until the next getter's, which could take a hot run over its memory. It now goes at the next call of a built-in or a constructor.
- Seven functions of 700 branches each took the worker over its 384 MiB, which left their whole module interpreted. The limit for one function went from 24 KB of bytecode to 12.
- We charged a frame 128 bytes, guessing that the interpreter's took less. It takes about 240, so the real stack ran out first, and sooner in the interpreter.
- Doubling the heat that each further compilation needs would have left a program's later handlers interpreted. Code is now added in pieces, and only an attempt in vain doubles it.
- We expected kept bytecode to bring the small validation near its aim. It still builds the text of its function in each run, and fills a dozen lazy fields. Those are the program's own state. With one call of the schema at the top level they are in the snapshot, and it takes 31 µs.

## What is left

The profiles are flat. Without any checks of the epoch, the interpreter was 12 to 25% faster in one noisy pair. A check makes every function save its registers,
and a call of a small function costs about 30 instructions. Checks of our own, only in loops and in functions that can recurse, might give half of that. It was not built, since a
count of turns says nothing about long copies and calls to the host. Compiled code knows no types, so it tests both operands of each sum, and calls a function for any float.

## The distance to 60 µs

Measured again on real nodes, with one lane each: a35585d0 beside this release, both without LTO or a profile. A handler sent 200 ms' worth of events, and the figure is the lane's CPU time
for each, in µs. Each cell has the best and the median of 21 rounds. The cores were the nodes' own, but the rest of the VM was overloaded, hence the gap between the two.

| Handler | a35585d0 | Now | Gain |
|---|---|---|---|
| Sorting | 3,397; 5,825 | 1,403; 2,120 | 2.4; 2.7 |
| Regular expressions | 5,127; 9,333 | 1,123; 1,895 | 4.6; 4.9 |
| JSON | 2,989; 4,898 | 969; 1,382 | 3.1; 3.5 |
| Edit distance | 7,014; 13,219 | 1,347; 1,713 | 5.2; 7.7 |
| zod, 3 lines | 407; 653 | 140; 198 | 2.9; 3.3 |
| zod, 500 lines | 5,628; 8,715 | 1,714; 2,127 | 3.3; 4.1 |
| marked, 1 section | 482; 807 | 159; 210 | 3.0; 3.8 |
| marked, 30 sections | 18,237; 33,568 | 2,623; 4,642 | 7.0; 7.2 |
| **Geometric mean** | | | **3.7; 4.4** |

With the 4.2 and 3.9 above, the aim of 4 lies within the noise, and cannot be called met. The engine did not get faster between the two tables.

The small validation was taken apart by variants of its program. A schema that the top level has used once has its lazy fields in the snapshot, and zod's option `jitless` makes no function.

| Term | Measured as | Best | Median |
|---|---|---|---|
| The event, and an empty run | An empty handler | 11 | 18 |
| Making the order | A handler that only does that, less the above | 2 | 5 |
| Validating | A schema that has been used, less both | 18 | 27 |
| zod's lazy fields | An unused schema against a used one, both `jitless` | 45 | 78 |
| Writing its two functions' text, and loading their kept bytecode | A schema that has been used only `jitless`, against one that has been used | 57 | 111 |
| The rest | | 11 | 8 |
| **All** | | 144 | 247 |

So seven tenths are set-up that zod does once in a process, and here in each run. It is the program's own JavaScript, already compiled, and its results are objects that the program can see.
Keeping them, or calling a handler before the snapshot, would break the rule that a run starts as the module left things. To reach 60 µs within that rule, this set-up would have to run four times as fast.

Its profile allows no such thing. A fifth is compiled functions, and of the engine's functions the largest has 3.3%. Reading the kept bytecode, with its names, is under 3%.
Two general gains showed in the other profiles: `filter` appends by the slow path, which is about 3% of sorting, and growing short arrays is 11% of the edit distance, at the price of memory for each array.
Together they would be about 1% of the mean, and neither was built. A program gets the whole gain by parsing one sample at its top level.
