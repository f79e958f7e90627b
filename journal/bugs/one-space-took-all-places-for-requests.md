# One space took all places for requests

Found by a reading of the limits. A tenant with 512 slow hosts or ports held up every other's requests in its shard.

**Cause.** Places were shared among hosts only.

**Fix.** The same dynamic threshold holds for spaces. The cost: a space has at most 256 of the common places. [Two reserves](slow-hosts-stopped-a-request-to-a-healthy-one.md) keep its slow hosts from delaying its other requests.

**Test.** `store/tests/shard/http.rs`: `a_space_with_many_hosts_that_hang_…`; `store/src/places.rs`.
