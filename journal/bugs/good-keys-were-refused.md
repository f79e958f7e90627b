# Good keys were refused

Found by a tester of identity providers. A new key under the old `kid` got a final 401. A key whose numbers had more or fewer leading zeros verified nothing. A provider could not be added if it served only `application/jwk-set+json`, redirected, sent gzip unasked or took over 4 s, and Google's `iss` without a scheme matched nothing.

**Cause.** A wrong signature had the node fetch the keys, but not wait for them. Only one zero of `n` was removed. The request for keys was too strict.

**Fix.** A wrong signature is a doubt like an unknown key. Numbers are brought to their length as they are used, so the stored keys stay those of 0.6.0. The request takes that type and gzip, follows five redirects that stay on HTTPS or loopback, and has 15 s.

**Cost.** A forged signature gets its 401 only after a look, and 503 while the provider is down.

**Test.** `sdk/test/odd-providers.test.ts`: `a new key under the old id …`, `a key's numbers …` and `keys may have their own media type …`. The patience and the `iss` have none.
