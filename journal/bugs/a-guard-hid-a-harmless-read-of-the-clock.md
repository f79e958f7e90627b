# A guard hid a package's harmless read of the clock

**Found by** a tester of the clients. If yjs was reached through `import()` or `require`, all of the program's derived values and queries failed, which they had not in 0.4.0. `lodash/fp` failed them in both.

**Cause.** The compiler knows such reads by the code around them. [The guards of dead zones](a-lazy-modules-constant-was-undefined.md) put a check around each name there. `lodash/fp` loads a minified copy of lodash.

**Fix.** The comparison takes a guarded name for the name, which covers luxon's reads too. The bundler gives `lodash/fp` the plain copy.

**Cost.** Such a bundle is as large as one with plain lodash.

**Test.** `packages_harmless_reads_of_the_clock_fail_no_query_however_they_are_loaded`.
