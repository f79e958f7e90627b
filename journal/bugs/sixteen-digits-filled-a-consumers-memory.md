# Sixteen digits filled a consumer's memory

**Found by** a tester of change feeds. One timestamp in microseconds took the npm package from 253 MiB to 2,427 MiB for 87 MB of pages.

**Cause.** The whole page then went to `lossless-json`.

**Fix.** `JSON.parse` reads every page, after a scan has [marked the few numbers](../exact-numbers.md) that need it. The same pages take 233 MiB.

**Test.** `a long text with one large number needs little memory`.
