# A lazily loaded module's constant was undefined

**Found by** a review of bundles. In a module that is loaded by `require` or `import()`, a top-level constant that was read too early gave `undefined`, where Node.js throws.

**Cause.** esbuild makes a `var` of it, and sets that inside a function. The earlier fix, which turned `var` back into `let`, could not reach those. It also went by patterns of text, and so missed `let a;`, default exports, and files with source maps of their own.

**Fix.** The command parses the bundle and its files, and finds each variable's declaration through a map that ignores the files' own. A lazy module's variable starts as a marker, and each use that may come before its declaration checks for that.

**Not built.** Making CommonJS of such modules would give them scopes of their own, but lose tree shaking, top-level `await` and the errors for missing exports.

**Cost.** A comparison at each such use, and a further run of esbuild if a file has its own map.

**Test.** `dead_zones_are_as_in_node_however_a_module_is_loaded`.
