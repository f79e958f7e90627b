# A stalled copy made a second release

**Found by** a tester who checked a history of requests. A node stalled while it compiled, and woke after the repeat and the next release. The old programs were listed as the newest release.

**Cause.** The key was looked at only before compiling, and the library compared only with its last release.

**Fix.** `AddNext` names the last number that the gateway read before it looked at the key. The library refuses any other, and the gateway looks again.

**Test.** `a_release_is_added_and_put_in_force_only_after_those_that_it_was_planned_from`.
