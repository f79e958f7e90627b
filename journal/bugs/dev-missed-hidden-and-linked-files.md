# `tidewell dev` missed some saved files

**Found by** a tester of the clients. Saving a file in a hidden or linked folder deployed nothing, and nor did mending an import such as `rules.geojson` after its first bundle had failed.

**Cause.** The command watched only what its walk of the project found, which leaves out hidden names and follows no links. It knew imports only from bundles that had succeeded.

**Fix.** Beside the walk, it watches by path each program's source, each input of a bundle, each file that esbuild has complained of, and the files that a missing relative import could be.
That also covers a source with no extension, and a page's missing import.

**What failed.** Another tester of the clients imported a missing `x.ts` in a hidden folder as `./x.js`, and through an alias, which no guess covers. While there is an error, a new file in a hidden folder other than `.git` now counts too. That costs a walk of those folders before each deploy, and at each look during an error.

**Tests.** `a_new_file_in_a_hidden_folder_…`, and "a save counts in a hidden or linked folder, under any name, and after an error" in `sdk/test/project.test.ts`.
