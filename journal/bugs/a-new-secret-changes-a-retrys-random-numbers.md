# A new secret changes a retry's random numbers

**Found by** a tester of the record. After a change of the cluster's secret, a retry got another `crypto.randomUUID()` than its first attempt.

**Cause.** The seed is derived from the node's present secret.

**Not fixed,** and it has no test. The seed must become a stored value of the cluster.
