# Deployed programs stayed miscompiled

**Found by** a reading of the changelog of 0.2.0, which told users to change their sources.

**Cause.** A space stores a source's JavaScript under the hash of the source, and nothing ever made it again. The engine's fixes did reach old programs, since bytecode is not stored.

**Fix.** The compiler ends its output with a stamp. An executor that meets code without it compiles the stored source again before the first run (`compile/renewal.rs`). That covers old backups too, and changes no stored row. Doing it in the store would have put the compiler into the replicated log's path. A deploy of the same source replaces the stored copy.

What the old code had derived would have stayed wrong until an input changed. So a header of format 1 or 2 is read as saying that all its space's derived values and indexes are stale.

**Cost.** An old program is compiled again each time that a node loads it, two at a time. After the upgrade each space computes all its derived values and scans its indexes, at once if it has a trigger and otherwise at its first use, and their readers wait for that. A source that this release refuses [keeps running](the-upgrade-stopped-sound-programs.md).

**The names stay.** A later tester of programs noted that a program's stored names are not made again. With `Object.values` of a miscompiled enum as its keys, the right names work and the spare ones fail with `no_handler`, until it is deployed again. Keeping its old JavaScript would have traded those errors for wrong answers. Trying this showed that after such a deploy, a deploy by the code's hash still got the old names. The store now keeps those of the source that it was last given.

**Tests.** `a_deploy_by_hash_gets_the_names_that_its_source_gave_last`, `what_an_earlier_release_compiled_is_compiled_again`, and on a folder that 0.2.0 wrote, `a_program_that_was_miscompiled_is_right_without_a_deploy_and_so_is_what_it_derived`.
