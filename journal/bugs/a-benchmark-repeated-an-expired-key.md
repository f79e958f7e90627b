# A benchmark's counter was one too high

**Found** by a review, in an overloaded run against a cluster with a retention of 60 s.

**Cause.** The generator, not the cluster. A 429 leaves open whether a post took effect: a node that has sent a call twice may pass on the refusal of one copy, while the other runs.
The generator repeated its refused posts only after the stage, when their plain keys had expired, so such a post ran again, as the manual says it will.

**How we know.** Two overloaded runs of a35585d0's benchmark with a retention of 30 s passed, one of them with paused nodes, so the case is rare. A separate client then posted 121,614 events to three nodes on one core, paused each in turn for 750 ms, and repeated nothing.
Of 107,174 refusals, four had run. All four were among the 15,566 that took 700 ms or more, which is when a node first resends; the quickest took 1,779 ms. Three were repeated after their keys had expired, and each counter then read 2.

**Fix.** Refusals that took that long are repeated every 10 s during the stage. The quick ones still wait for its end, since repeating them would add to the overload.
UUIDv7 keys would have given `key_expired`, but the workloads' keys are fixed, so that releases can be compared.
