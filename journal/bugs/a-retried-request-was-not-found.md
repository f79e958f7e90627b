# A retried request was not found

Found by a tester of the core. The retry of a request's failure got 202 with an id, which then gave 404 for good.

**Cause.** The retry deleted the outcome and wrote no receipt, and a success wrote no outcome.

**Fix.** The retry writes a pending receipt. A success, a failure or a cancellation concludes it.

**Test.** `store/tests/shard/http.rs`: `a_retried_request_is_pending_under_its_id_…`.
