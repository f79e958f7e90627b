# A fast clock forgot keys early

**Found by** a tester of the connectors, from reading. A repeat near the end of the retention could run again, also under a UUIDv7 key.

**Cause.** Keys age by the leader's monotonic clock, which runs up to a tenth fast while its wall clock is slewed. The margin was a 64th.

**Fix.** It is an eighth, also for webhooks' keys. Comparing paces would have cost less disk, but a lone machine has nobody to compare with.

**Cost.** Keys and outcomes take about a tenth more disk. A clock that is over an eighth fast for hours still forgets early.

**Tests.** `a_key_lasts_its_retention_under_a_monotonic_clock_…`. Two tests of webhooks' keys now demand 21 hours more.
