# A secret that ends in a backslash was shown

Found by a tester of the clients. A page quoted such a secret, with `&amp;` for its `&`, in an attribute, and the listed failure showed it.

**Cause.** All kinds of escape are undone together, so the secret's last `\` and the page's `"` became `"`.

**Fix.** The secret without its last backslashes is hidden too. If that is under 8 bytes, it is hidden only before a quote, and with that quote.

**Test.** `store/src/redaction/mod.rs`: `a_secret_that_ends_in_a_backslash_…`.
