# A space's slow hosts stopped its request to a healthy one

Found by a tester of the fix for [one space taking all places](one-space-took-all-places-for-requests.md). A space had 16 requests under way to each of 17 slow hosts. Its request to a healthy host was not sent in 45 s, while that host answered other spaces. No release had this.

**Cause.** Slow and healthy hosts drew on one share of their space. Beyond it the space got one place for each of at most 64 hosts, and only if no other space used the host.

**Fix.** There are two reserves beside the common places, each shared by the same dynamic threshold. One gives a host a single place, and a space can have 512 of those, as many as a whole shard had in 0.2.0. The other is for hosts whose latest attempt was answered within 2 s. Slow hosts cannot enter it, so a healthy host keeps its 16 attempts beside any number of them. A space gets half of each kind at most.

**What failed.** Granting one place for a host that others use left such a space at one request at a time, and at none beside 64 slow hosts.

**Cost.** A store can have 8,192 attempts in flight, where the bound was about 6,000.

**The bound that is left.** A host that has not answered yet cannot be told from a slow one, and each attempt needs a socket. So beside more than 512 slow hosts of its space it waits for its turn, as in 0.2.0. Ending other attempts to make room was rejected: a host that is slow but works might then never get to answer.

**Tests.** `store/tests/shard/http.rs`: `a_spaces_own_hosts_that_hang_…`; `store/src/places.rs`.
