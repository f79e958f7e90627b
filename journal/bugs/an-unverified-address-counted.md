# An address counted that nobody had verified

Found by reading the manual's promises. With `--user '{email}'`, a token without `email_verified` stood for whichever address it named.

**Cause.** Only `email_verified: false` made the address count as missing. Some providers that let users type any address send no such claim.

**Fix.** An `email` counts only beside `email_verified: true`.

**Cost.** A provider without that claim must add it, or be used with another claim.

**Test.** `sdk/test/odd-providers.test.ts`: `a notice of a logout signs nobody in, nor does an address …`.
