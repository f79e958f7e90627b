# A bad disk's refusal looked final

**Found by** a review of the refusals that keys keep. A keyed write's 500 had `retryable: false`. No key keeps it, so an earlier attempt that got no answer could have taken effect, and a client that then took a new key wrote twice.

**Fix.** That 500 is `retryable`. The npm package and the command still stop at it, since they know whether an attempt of theirs is open.

**Cost.** The npm package of 0.4.0 repeats such a write until its timeout.

[A 401](a-refused-token-looked-final.md) was its twin.

**Tests.** `a_keyed_write_that_meets_a_bad_disk_is_left_open`.
