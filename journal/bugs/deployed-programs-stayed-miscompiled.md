# Deployed programs stayed miscompiled

**Found by** a reading of the changelog of 0.2.0, which told users to change their sources.

**Cause.** A space stores a source's JavaScript under the hash of the source, and nothing ever made it again. The engine's fixes did reach old programs, since bytecode is not stored.

**Fix.** The compiler ends its output with a stamp, `EDITION`. An executor that meets code without it compiles the stored source again before the first run (`compile/renewal.rs`). That covers old backups too, and changes no stored row. Doing it in the store would have put the compiler into the replicated log's path.

**Cost.** An old program is compiled again each time that a node loads it, two at a time. If this release refuses its source, its runs fail with the line until it is deployed again.

**Test.** `what_an_earlier_release_compiled_is_compiled_again`.
