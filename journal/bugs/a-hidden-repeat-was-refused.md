# A write that took effect was reported as refused

**Found by** a tester of the clients. A connection broke after a commit, and the token expired meanwhile. The page got an `AuthError`, and the command a plain refusal.

**Cause.** Chromium and nginx send a request again by themselves. The clients counted only their own attempts.

**Fix.** A 401 for an expired token leaves the outcome open if the token was good when the request left, by the client's clock or by the answer's `Date`. The manual's nginx has `proxy_next_upstream off`, so a plain HTTP client sees a 502 for a node that has just died.

A hidden copy that is refused for another reason, as when the space is deleted or the secret changed between the two, still looks like a plain refusal. Calling every refusal over HTTP open would leave no `RequestError` at all.

**Still open.** A full space's 413 for such a copy is a `RequestError`, although the first can arrive later and find room. That refusal has the same bytes as a first copy's, so no client can tell. Keeping it under the key [was tried and undone](a-final-refusal-was-not-final.md). `known_issue_a_full_spaces_refusal_of_a_hidden_copy_looks_final` shows it.

**Tests.** "the 401 of a copy that the client did not send leaves the outcome open", and `a_token_that_expires_on_the_way_leaves_the_outcome_open`.
