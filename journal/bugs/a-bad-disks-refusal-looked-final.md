# A bad disk's refusal looked final

**Found by** a review of the refusals that keys keep. A keyed write's 500 had `retryable: false`. No key keeps it, so an earlier attempt that got no answer could have taken effect, and a client that then took a new key wrote twice.

**Fix.** That 500 is `retryable`. The npm package and the command still stop at it, since they know whether an attempt of theirs is open.

**Cost.** The npm package of 0.4.0 repeats such a write until its timeout.

**Still open: a 401.** It cannot tell what the key holds, since its sender has no right to know. Keeping it under the key would let anyone bar a user's writes, and refuse the repeat with a renewed token. Calling it `retryable` breaks the npm package of 0.4.0, which renews a refused token only if the refusal is not. So the manual says to keep the key, and both clients do.

**Tests.** `a_keyed_write_that_meets_a_bad_disk_is_left_open`, `known_issue_a_refused_token_is_not_retryable_…`.
