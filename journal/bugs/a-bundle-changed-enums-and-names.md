# A bundle changed enums and names

**Found by** a tester of programs. Once a program imported anything, the members after `Open = FIRST` were `undefined`, and a class that mentioned itself was named `_Deposited`. Both were committed.

**Cause.** esbuild stripped the types of bundled files, so the compiler's corrections never saw them. It also renames what would clash.

**Fix.** The command gives esbuild the compiler's own output for each file with an enum or a namespace, and has it keep names. Other files are left to esbuild, so that `tsconfig.json` means what it did.
Only esbuild's API takes such stand-ins, so a short script drives it. A page's script gets the same enums.

**What failed.** A second tester found that the compiler dropped the import of a JSX factory, and that a `const enum` was no longer inlined across a cycle. Such imports now stay, and enums of literals are left to esbuild. A `const enum` that names other values still fails its deploy if a cycle reads it early.

A tester of the clients then found that such a file lost its `tsconfig.json` after all. The compiler dropped `import { type T }` with that module's top level, and set parameter properties after the fields whatever `useDefineForClassFields` said. Both committed wrong values. Hiding those two from the transformer was not enough. The next tester found seven more: decorators on `declare` fields vanished, so that a validator passed bad data, and so did `@jsx` and `@__PURE__` comments, a JSX factory's alias and needed parentheses.

**The second fix** changes the mechanism. Only a top-level statement with a namespace of values or a computed enum is printed anew, and spliced into the file's own text. `declare` blocks and namespaces of types change nothing. Within such a statement, parameter properties are still left to esbuild, and a decorated `declare` field is refused.
Its tester found three deploys that it broke: a dotted namespace of types, of which esbuild makes an object, a decorator before `export`, and a JSX factory's alias within a namespace. All three are mended.
Tests: `a_namespace_does_not_change_what_tsconfig_decides` and `the_rest_of_a_file_with_a_namespace_stays_as_it_is_written`.

**What that left open,** until [swc took the lowering over](../enums-and-namespaces.md), within such a statement only. The printer drops the brackets of `[(a < b), (c > (d ?? e))]`, and esbuild, which must read the file as TypeScript, sees a call (`known_issue_two_comparisons_…`). `@__PURE__` is lost, and `<C />` does not find a `C` that another block exports. All three were right in 0.4.0, and were seen to fail with an error. A type that is imported under a namespace's name fails the deploy. `declare namespace N` before `namespace N`, and `typeof E` above a computed enum, throw. In a `.tsx` file, a namespace's alias of a type is kept for the sake of JSX, and fails the deploy.

**Cost.** Each bundle's hash changes once. Making a named function in a bundle takes one more call.

**A twin.** esbuild turns a top-level `const`, `let` or `class` into `var`, so reading it too early gave `undefined` and no error. It has no option for that. The driver now makes a `let` of each one that the source map leads back to such a declaration (`a_bundled_constant_that_is_read_too_early_throws`). A module that is loaded by `require` or `import()` keeps `var`. So does a built file with a map of its own: a tester showed that following that map broke packages.
Asking esbuild for the sources made it loop on a file that ends in Latin-1, as it already did for a page's script, so the driver reads them itself.

**Tests.** `a_bundle_keeps_names_and_enums_…`, and `generated_programs_give_the_same_in_a_bundle_…`, which sends the differential tests' programs through the command.
