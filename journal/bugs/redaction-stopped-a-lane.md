# Redaction stopped a lane

Found by a review. One reply with 900 headers, to a request with 128 secrets of 8 KB, kept other spaces waiting for 10 s.

**Cause.** Each form of each secret was analysed anew for each header.

**Fix.** One Aho-Corasick automaton for each answer, which passes over each reading of a text once. A request carries at most 128 KiB of secrets over all its attempts.

**Test.** None asserts a speed. `store/tests/shard/http.rs`: `a_request_whose_secrets_make_its_head_too_large_…` shows that such a request is no longer sent.
