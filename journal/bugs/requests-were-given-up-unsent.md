# Requests were given up without having been sent

**Found by** a tester of the connectors. Of 9,600 requests to a slow host, 7,551 that were never sent had up to 11 tries. After the clock leapt an hour, all those were given up.

**Cause.** A node without a free place answered the shard with a network error, which counts as an attempt.

**Fix.** The attempt waits a second for a place, and then goes back as `Unsent`, which changes no row. It does not wait longer in the node, since its rights, secrets and signature would grow stale there.

**Cost.** Each waiting request that holds one of its shard's places is prepared once a second.

**Tests.** `an_attempt_that_was_not_made_does_not_count`, `requests_that_the_node_has_no_place_for_…`. The second has too few requests to fill the places of 0.4.0, so it guards only the new code.
