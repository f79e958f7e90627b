# `tidewell dev` missed a saved text file

**Found by** a tester of the clients. A program went on with the old text of an imported `.txt`. The tester also saw `dev` end when its space was deleted.

**Cause.** It looked only at a fixed list of extensions, and took the 404 for a deleted space's logs as fatal.

**Fix.** It also looks at each file that esbuild has named. To look at all files would reload the page whenever a log or a database in the folder changed. A deleted space is deployed again at the next save.

**Test.** "saving an imported text deploys it, and a deleted space is deployed again" in `sdk/test/project.test.ts`.
