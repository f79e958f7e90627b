# A renewed token took a call to the next tenant

Found by a tester of identity providers. A page's call waited for its connection while its space was deleted and the provider was given the next tenant. It renewed its token, and wrote there.

**Cause.** Both clients compared only `iss`, `sub` and `tidewell_tenant`. With a provider, the terms say who the user and the tenant are, and only nodes have those.

**Fix.** A call that goes on with a later token of a provider sends the first one's claims, as `Tidewell-First-Claims`. The node refuses it if the terms give those another user or tenant. They need no signature, since they grant nothing. Such attempts go over HTTP, where 0.6.0 ignores the header. Its WebSocket would refuse a further field.

**Test.** `sdk/test/odd-providers.test.ts`: `a call keeps the user and tenant …`, and `python/tests/test_faults.py`: `test_a_call_that_renews_…`.
