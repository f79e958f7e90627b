# Enums and namespaces

**The problem.** oxc's transformer leaves the names in a namespace alone, and follows no constant in an enum. At a35585d0 two passes of
our own mended its output, and each round of testers found them wrong again. The last found that a namespace's functions ignored a
replaced `export const`, so that an order of 300 was approved under a limit of 100, and that a member with its enum's name was taken
for the enum. A `const enum` could not be used above its declaration, and five forms were refused.

**The comparison.** Each library compiled 400 random programs of the differential test's generator, one case each, and 36 written ones.
Node.js ran the output, and that of `tsc` 7.1.2.

| Library | Random programs that differ | Written ones that differ |
|---|---|---|
| oxc 0.146 | Not run again: it is what the passes mended. Its later releases were not tried, and cargo chose none of them for Rust 1.95. | |
| esbuild, as in 0.4.0 | 222 | 11. It also needs Node.js, which a single file must not. |
| swc 59.0.1, the whole file | 0 | 2, both a function's or class's `name` |
| swc, as built here | 0 | 0 alone. In a bundle 1: esbuild still has the enums of literals, and inlines a member that is later assigned to. |

**The design.** swc sees the whole file, but only the statements with an enum or a namespace, and those that use a `const enum`, are taken
from it. They are spliced into the file's own text, which oxc or esbuild then reads as before. So a file without them never meets swc,
and `tsconfig.json` keeps its meaning. As a check on swc's printer, 40 random programs of plain JavaScript went through it whole: none of
4,622 results changed. Another 178 were left out, since TypeScript reads their comparisons as type arguments.

Replacing oxc altogether was not tried. Its checks, the dead zones and the reads of the clock are all written against its tree.

**What had to be kept from swc** (`shields.rs`):

- Its pass for names renamed users' functions and classes, and any variable that was named like a JSX tag. That pass is not run. Only
  the generated parameters get new names.
- Its fixer drops brackets, after which TypeScript reads `[a < b, c > (d)]` as a call. Its parser drops those of a decorator.
- Parameter properties and decorated `declare` fields go through unchanged, and so do the aliases that JSX may need.

**A wrong guess** was that a library would leave us nothing to lower. An old test showed that `enum S { Open = FIRST, Paid }` gives `Paid`
no value if `FIRST` is imported: swc does what `tsc` does for one file, and a whole project's `tsc` follows the import. So in a bundle,
`imported_values.rs` still counts such a member on, and tests whether a value is a string, when the enum is made.

**Costs.**

| | |
|---|---|
| Crates | 32 more. One adds a feature to `syn`, so an existing build compiles RocksDB and wasmtime again, once. |
| A clean build | At most 280 s of CPU more. That is a release build of swc's three top crates with all that they need, much of which we had. |
| The binary | swc's symbols take 2.6 MB of a debug build's 89. A release build was not measured. |
| Our code | It is no shorter. But none of it resolves a name or works a value out any more. |

**Stored programs** are compiled again, since the edition is now 4. A bundle was lowered by the command before it was stored, and must be deployed again.

During a rolling upgrade a node of a35585d0 compiles again whatever does not end with its own stamp. So at first it threw this release's right output away,
and ran its own wrong one under the new compiler's list of handlers. Now the stamp ends with the old one, and such a node runs what was stored. A program that the
old release deployed gives its old answer on the old nodes until they are upgraded. Waiting for `finalize` would only have kept the wrong answer for longer.

**Three faults of bundles** were mended later:

| Fault | Cure |
|---|---|
| The first run of esbuild, which names the files, failed on a namespace's alias into another file's namespace of types. | A run that fails names the files too. If swc changes any of them, it is repeated. |
| A `const enum` that is made from an imported constant is not inlined, and so could not be used above its declaration. | At first it was moved to the top of its file, which left out those in a function or namespace. Now each use is the call of a generated function, which works the value out from the imports on first use (`const_enums.rs`). |
| esbuild inlined a member that is later assigned to. | swc gets an enum that its own file assigns to. Another file's assignment comes out as `1 = 5`, and only a bundle with that fault has all its plain enums given to swc. Doing so always would break cycles of imports that work today. |

Moving a nested `const enum` to the top of its block was weighed. It fails for one in a later `case`, and for a namespace that is merged with a class.
Constants at the top of the file in place of functions would run too early in a cycle of imports. The price of the functions is that our code does resolve names again.
We had trusted swc's own resolver, but it sees no alias above its declaration, and no enum of a later `case` (`late_names.rs`).
