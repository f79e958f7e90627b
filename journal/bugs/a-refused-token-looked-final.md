# A refused token looked final

**Found by** a review of the refusals that keys keep. A repeat's 401 had `retryable: false`, though the first attempt had taken effect. A client that then took a new token and a new key wrote twice.

**Fix.** Once finalized, a keyed write's 401 from the check of its token is `retryable`. A deleted tenant's stays final, since neither its keys nor its data are left.

**What failed.** Keeping the 401 under the key would let anyone bar a user's writes.

**Cost.** The npm package of 0.4.0 still renews its token, by the message's first words. But with one that stays bad it repeats the write until its timeout.

**Still open.** A repeat with a weaker token gets a final 403. The gateway cannot tell it from a first attempt. Calling it `retryable` would have clients repeat every forbidden write, and keeping it under the key would let a token that may only read fill its space. The npm package and the command know of their own attempts, and report an unknown outcome.

**Tests.** `a_refused_token_leaves_a_keyed_write_open`, `known_issue_a_weaker_tokens_refusal_…`.

**Ended in 0.6.0,** by [one rule](../kept-refusals.md). Its tests have replaced those of the known issue.
