# A change to the tenant 0 kept earlier tokens

Found by a tester of releases and providers. After `issuers add --tenant 0`, a token from the time of another tenant got 200.

**Cause.** The tenant 0 never had a starting time.

**Fix.** Only an audience's first addition with the tenant 0 has none.

**Test.** `sdk/test/odd-providers.test.ts`: `any change of the tenant …`.
