# A deleted tenant's token opened the next tenant

**Found by** a review of the code, and shown by a tester with `iat: Date.now()`. The case of a clock that is ahead was known from the design.

**Cause.** A deleted space took any token whose `iat` was after the deletion, however far in the future.

**Fix.** An `iat` that cannot be in seconds counts as old. Refusing tokens from the future would only delay the others until their time has come. So a space records each second that it is shown too early, and a deletion shuts those out for good. After a deletion, a token that is further ahead than a second and a hundredth of the time since is refused and recorded too.

**What stays open.** A token from a clock that is ahead, which the space is first shown when its `iat` has come or nearly so. It is byte for byte what a right clock would sign for the next tenant at that time, so no rule over these claims can tell them apart. A claim that names the tenancy would, but each signer would have to ask the cluster for it, and `tidewell token` works offline. Refusing all tokens for a while after a deletion would cover only leads up to that while. Neither was built.

**No fix is possible** while tokens are signed offline with these claims. The cluster's time does not help, since the wrong clock is the signer's, which the cluster never hears. A claim that names the tenancy closes the hole only if tokens without it are refused, which would lock out every signer that follows the docs of 0.2.0.

**Cost.** In a name that has been deleted, each request of a user reads one more row, and a signer whose clock is too far ahead gets 401. A signer that is ahead costs a space one write a second at most.

**Tests.** `a_token_whose_issue_is_not_in_seconds_counts_as_old`, `a_token_that_was_shown_before_its_time_never_opens_the_next_tenant`, `a_signer_that_stays_ahead_leaves_few_rows`; `known_issue_an_unused_token_from_a_clock_that_is_ahead`.

**Since 0.4.0** [tokens and writes name their tenant](../tenants.md), which closes what stayed open here.
