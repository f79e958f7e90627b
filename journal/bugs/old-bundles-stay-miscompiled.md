# Old bundles stay miscompiled

**Found by** a reading of the changelog of 0.6.0. A bundle that was deployed before it keeps its wrong namespaces and enums. In one, an order of 300 passed a limit of 100.

**Cause.** The command lowered them before it sent the bundle. A node [compiles a stored source again](deployed-programs-stayed-miscompiled.md), but here that source is the wrong JavaScript.

**Why no node can mend it.** The bundle's map has no copy of the files. And a user could have written that same JavaScript on purpose, so rewriting what looks like a lowered namespace would change right programs.

Nor do the map's positions tell the two apart. That command gave esbuild the lowered text in place of the file, so they point into that text. Refusing to run the shape would therefore stop right programs too, and their derived values would turn absent.

Naming such programs at `finalize` was weighed, and not built. Their stored JavaScript lacks the fourth edition's stamp, so they could be found by reading every space's code. But that only warns, and cannot tell a wrong namespace from the many right ones. It is a known issue.

**Test.** `known_issue_a_bundle_from_before_0_6_keeps_its_miscompiled_namespaces`.
