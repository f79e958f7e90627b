# A bundle changed enums and names

**Found by** a tester of programs. Once a program imported anything, the members after `Open = FIRST` were `undefined`, and a class that mentioned itself was named `_Deposited`. Both were committed.

**Cause.** esbuild stripped the types of bundled files, so the compiler's corrections never saw them. It also renames what would clash.

**Fix.** The command gives esbuild the compiler's own output for each file with an enum or a namespace, and has it keep names. Other files are left to esbuild, so that `tsconfig.json` means what it did.
Only esbuild's API takes such stand-ins, so a short script drives it. A page's script gets the same enums.

**What failed.** A second tester found that the compiler dropped the import of a JSX factory, and that a `const enum` was no longer inlined across a cycle. Such imports now stay, and enums of literals are left to esbuild. A `const enum` that names other values still fails its deploy if a cycle reads it early.

A tester of the clients then found that such a file lost its `tsconfig.json` after all. The compiler dropped `import { type T }` with that module's top level, and set parameter properties after the fields whatever `useDefineForClassFields` said. Both committed wrong values. The JSX case had been the same mistake, so its special rule went: `compile/settings.rs` hides all imports and parameter properties from the transformer, and esbuild decides (`a_namespace_does_not_change_what_tsconfig_decides`).

**Cost.** Each bundle's hash changes once. Making a named function in a bundle takes one more call.

**A twin.** esbuild turns a top-level `const`, `let` or `class` into `var`, so reading it too early gave `undefined` and no error. It has no option for that. The driver now makes a `let` of each one that the source map leads back to such a declaration (`a_bundled_constant_that_is_read_too_early_throws`). A module that is loaded by `require` or `import()` keeps `var`. So does a built file with a map of its own: a tester showed that following that map broke packages.
Asking esbuild for the sources made it loop on a file that ends in Latin-1, as it already did for a page's script, so the driver reads them itself.

**Tests.** `a_bundle_keeps_names_and_enums_…`, and `generated_programs_give_the_same_in_a_bundle_…`, which sends the differential tests' programs through the command.
