# One space took all places for requests

Found by a reading of the limits. A tenant with 512 slow hosts or ports held up every other's requests in its shard.

**Cause.** Places were shared among hosts only.

**Fix.** The same dynamic threshold holds for spaces, and one space gets first places for at most 64 hosts. The cost: a space has at most 256 attempts in flight and those first places, and one with more slow hosts delays its own requests to others.

**Test.** `store/tests/shard/http.rs`: `a_space_with_many_hosts_that_hang_…`; `store/src/places.rs`.
