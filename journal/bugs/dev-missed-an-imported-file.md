# `tidewell dev` missed a saved text file

**Found by** a tester of the clients. A program went on with the old text of an imported `.txt`. The tester also saw `dev` end when its space was deleted.

**Cause.** It looked only at a fixed list of extensions, and took the 404 for a deleted space's logs as fatal.

**Fix.** It also looks at each file that esbuild has named. To look at all files would reload the page whenever a log or a database in the folder changed. Each save also deploys the programs that the cluster lacks.

**What failed.** A tester of the fix created the file only after its import, when esbuild had named none. While there is an error, any new file now counts. And a deletion was noticed only by a poll that met it, which one in eight escaped.

**Test.** "saving an imported text deploys it, and a deleted space is deployed again" in `sdk/test/project.test.ts`.
