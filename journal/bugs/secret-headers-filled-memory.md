# Secret headers filled memory

Found by a review. 80 requests with 4,000 headers of one 8 KiB secret took a node with `--memory 256MiB` to 3.3 GiB.

**Cause.** A run counts a secret by its name, and the leader filled in the values with no limit.

**Fix.** The limit of 32 KiB also holds for the values, and a request beyond it is given up.

**Test.** `store/tests/shard/http.rs`: `a_request_whose_secrets_make_its_head_too_large_…`.
