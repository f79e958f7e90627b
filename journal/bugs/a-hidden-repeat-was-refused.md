# A write that took effect was reported as refused

**Found by** a tester of the clients. A connection broke after a commit, and the token expired meanwhile. The page got an `AuthError`, and the command a plain refusal.

**Cause.** Chromium and nginx send a request again by themselves. The clients counted only their own attempts.

**Fix.** A 401 for an expired token leaves the outcome open if the token was good when the request left, by the client's clock or by the answer's `Date`. The manual's nginx has `proxy_next_upstream off`, so a plain HTTP client sees a 502 for a node that has just died.

**A full space** can refuse such a copy, and the first arrive later and find room. Keeping that 413 under the key [was tried and undone](a-final-refusal-was-not-final.md). So the npm package makes the refusal true: it commits `{}` under a key of its own making. If that gets `key_reused`, the write has taken effect, and a repeat fetches its answer. An application's key must stay good, so there the outcome is unknown, as it is for the command. That costs a round trip and a kept key, of which a full space takes only so many.

**Still open.** If the space is deleted or the secret withdrawn between the two copies, the refusal has the same bytes as a first copy's, and nothing can be barred or asked any more. Calling each such refusal open would turn the `AuthError` of every deleted tenant's write into an error that asks for a repeat. Keys that outlive the deletion would break its promise to erase. `known_issue_a_deleted_spaces_refusal_of_a_hidden_copy_looks_final` shows it.

**Tests.** "a write that a full space has refused takes no effect through a hidden copy" and the two after it, "the 401 of a copy that the client did not send leaves the outcome open", and `a_token_that_expires_on_the_way_leaves_the_outcome_open`.

**Ended in 0.6.0,** by [one rule](../kept-refusals.md). Its tests have replaced those of the known issue.
