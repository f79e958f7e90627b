# Redaction missed spellings of a secret

Found by a tester of the clients, and a reading of the manual. A secret showed when quoted in an ISO-8859-1 page, with `+` for its spaces, in HTML or in Base64.

**Cause.** That label is decoded as Windows-1252, while the pattern was true Latin-1. The other forms were not searched for.

**Fix.** All are searched for, under up to three layers of escapes. A secret's stretches of ASCII are hidden too, which covers other charsets. The cost: a text that differs from a secret only in space, `+` and `-`, or in `/` and `_`, is hidden as well.

**Test.** `store/src/redaction/mod.rs`: the three `a_secret_is_hidden_…`.
