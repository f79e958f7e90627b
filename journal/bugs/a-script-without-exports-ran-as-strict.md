# A script without exports ran as strict code

**Found by** a tester of the clients. A `.js` file that names neither `module` nor `exports`, as many polyfills do, threw on `(function () { this.x = 1 })()`. Node.js runs it.

**Cause.** esbuild gives such a file no format, and puts it straight into the bundle's module. [The earlier fix](plain-code-differed-from-node.md) marked only the files that esbuild calls CommonJS.

**Fix.** Every script that is not a module is marked, and made to name `module`, so that it gets a function of its own.

**What failed.** Marking empty files too made `export *` of one keep all of a package's modules, as a tester of the fix found. Only those of which the bundle has something are marked (`an_empty_script_keeps_no_unused_module_in_a_bundle`). Under `strict` in `tsconfig.json`, esbuild still makes the project's own scripts strict.

**Cost.** None.

**Test.** `a_script_that_exports_nothing_is_not_strict_either`.
