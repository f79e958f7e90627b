# A retried request showed an old secret

Found by a tester of the clients. A server replayed its first refusal, which quoted a key that had since been replaced, and the second failure showed that key.

**Cause.** The record of what a request has carried ends with its first failure.

**Fix.** A retried request with a secret lists its status and no body. Keeping the record would show more, but would not cover failures that an earlier release listed, nor a record whose key is lost.

**Test.** `store/tests/shard/http.rs`: `the_failure_of_a_retry_shows_no_secret_…`.
