# The way out of a lost shard left both clusters running

**Found by** a tester of the operator's tools.

**How it showed.** After the manual's steps for a shard with no copy left, a program that ticks by a delayed send ran in both clusters. An outside server went on getting each request twice, under different keys.

**Cause.** The steps restored first, exported afterwards, and never stopped the old cluster. They also left out `--triggers skip`, and that the operator needs a list of the spaces.

**Fix.** The manual now says to export, stop the old cluster, restore, let it drain, and import. It names what can still be repeated. No code changed.

**Test.** The new steps were run by a script on separate processes, with a ticking program and an `onChange`. The suite has no test of them.
