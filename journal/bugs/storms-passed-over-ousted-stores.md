# The simulated storms restarted any store that was ousted

**Found by** a reading of the tests.

**Cause.** The harness restarted an ousted process and went on, so a store that gave way to no rival would have passed.

**Fix.** A storm now fails unless the store's disk was the last to be harmed or twinned, the reason is its replacement, and another of its processes has had as high a start number.

**What it showed.** 8,000 seeds of each storm pass. Without twins, one of 2,000 ousts a store: it had come back on an old disk, and a peer then heard of its predecessor's higher number. It stops once, and its next start recovers.

**Tests.** `storms_lose_nothing_and_heal` and `storms_with_two_processes_under_one_name_lose_nothing`.
