# Stores that joined in an outage stayed empty

**Found by** a tester of large clusters. Nine machines lost a zone, and six were added. Repairs began after five minutes, but four newcomers stayed empty, none led a shard, and 96 shards stayed "changing".

**Cause.** Nobody was put into a team while a fifth of the machines were down, even after the five minutes. A store without a team holds up all shaping, splits for size too.

**Fix.** Seating waits as long as repairs do.

**Test.** `stores_that_join_during_an_outage_…`.
