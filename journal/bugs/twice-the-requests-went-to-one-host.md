# Twice the allowed requests went to one host

Found by a tester of the clients. After a secret URL was changed, one space had 32 in flight to the new host.

**Cause.** A waiting request stayed in the old host's lane.

**Fix.** At its turn it moves to the lane of the host that the secret then names.

**Test.** `store/tests/shard/http.rs`: `requests_to_a_secret_url_follow_it_…`.
