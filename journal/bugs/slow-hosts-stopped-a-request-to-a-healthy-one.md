# A space's slow hosts stopped its request to a healthy one

Found by a tester of the fix for [one space taking all places](one-space-took-all-places-for-requests.md). A space had 16 requests under way to each of 17 slow hosts. Its request to a healthy host was not sent in 45 s, while that host answered other spaces. No release had this.

**Cause.** A space that had its share got a further place only for a host that no space at all was using.

**Fix.** It gets one for each host that it is not using itself, while that host has room.

**Still open.** Such a space sends only one request at a time to the healthy host, and none once 64 hosts hold its places. Without that bound one space could take every place. A threshold among a space's own hosts would put this off; it was not tried.

**Test.** `store/src/places.rs`: `a_space_that_has_its_share_gets_a_place_for_a_host_that_others_use`, and `known_issue_a_space_with_very_many_slow_hosts_gets_no_place_for_the_next`.
