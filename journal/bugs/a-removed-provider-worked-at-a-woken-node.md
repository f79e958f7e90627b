# A removed provider's tokens worked at a node that woke

Found by a tester of releases and providers. Twelve seconds after a removal, a stalled executor woke, and let the provider's tokens make six reads of newer data and up to six writes.

**Cause.** A gateway judged tokens by its copy of the settings, whatever its age, and the shard obeyed.

**Fix.** A call names the revision that allowed it, and a shard with a later one refuses: see [withdrawals](../withdrawals.md).

**Test.** `lab/tests/sim.rs`: `no_withdrawn_token_gets_in_…`.
