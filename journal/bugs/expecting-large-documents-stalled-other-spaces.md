# Expecting large documents stalled other spaces

**Found by** a tester of the core, on three nodes without a fault.

**How it showed.** A commit of 200 KB expected 10,000 documents of 1 MB. Writes to other spaces waited 2.7 to 6.5 s, and over a dozen leaders resigned. Cancelling 3,000 timers of 500 KB held the others for 295 ms, and removing their program for 361 ms.

**Cause.** One edit read each whole row, only for its version or to see that it exists.

**Fix.** An edit reads 4 MiB of such rows, and the rest goes in steps: see [small requests, large rows](../small-requests-large-rows.md). In the tester's case other spaces now wait up to 18 or 34 ms, in two runs, and no leader changes.

**The same mistake.** Near a space's limit, a run that deleted documents read them all to measure what it freed. A tick that looked for due requests and started them read up to 88 MB, which the new tests showed. An operator's cancel read all requests before its own. All three are bounded now.

**Cost.** The tester's first commit takes 9 to 10 s in place of 3, so its client has to repeat it under its key, as the packages do. The next four took 8 to 27 ms. A shard starts at most about 200 MB of requests a second.

**Tests.** All in `store/tests/shard/large_rows.rs`.
