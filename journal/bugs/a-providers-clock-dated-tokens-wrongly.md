# A provider's clock let old tokens in, and kept fresh ones out

The first was found by reading: after a whole restore, a fast provider's earlier token opened a space that the backup lacked. A tester of identity providers saw the second: Entra dates `iat` five minutes back, so after `--tenant` its fresh tokens got "sign in again".

**Cause.** A token's `iat`, by the provider's clock, was compared with a second by the cluster's.

**Fix.** That second is now no earlier than the `Date` of the provider's answer, so a restored cluster adopts a provider only once it has answered. A token's time is the later of `iat` and `auth_time`. One of Entra's, known by `uti` and an `nbf` equal to `iat`, counts as five minutes younger.

**What stays.** No rule can do this for any provider: a fresh token that is dated back has the same claims as one that was really issued then. Watching tokens arrive bounds the backdating only from above, and safety needs a bound from below. Entra's five minutes come from its users' reports between 2015 and 2026, and were not tried against Entra itself. Should it stop, tokens from the five minutes before such a change would pass.

**Test.** `sdk/test/odd-providers.test.ts`: `a provider whose clock is ahead …` and `any change of the tenant …`.
