# A withdrawn key worked for good

Found by a tester of identity providers. Once a provider published only ES384, no key, 51 keys, or one entry with a numeric `kid`, its old key went on working, and new ones got 503.

**Cause.** Each of those counted as an outage, and the set was parsed as one value.

**Fix.** An answer with a list of `keys` is no outage. Its usable entries count, up to 200, and all other keys are gone. `issuers list` says if none is left.

**Cost.** A provider that publishes an empty list by mistake locks its users out until it mends that.

**Test.** `sdk/test/odd-providers.test.ts`: `only an answer without a list of keys …`.
