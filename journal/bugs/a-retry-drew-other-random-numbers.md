# A retry drew other random numbers

**Found by** a tester who checked a record against the promises.

**How it showed.** An event failed, the cluster's secret was changed, and its retry got another `crypto.randomUUID()`.

**Cause.** Each run derived its numbers from the node's present secret.

**Fix.** An event has a seed of its own, derived from that secret. A failed run leaves it with the store, a retry loads it, and it goes when the failure is dismissed or the retry succeeds. The store itself gives one to an event that fails without a run, and to a retried send that had never arrived.

**Rejected.** One lasting seed for a space or a cluster. Whoever had a leaked secret could then foretell numbers even after its change.

**Cost.** A row for each failure and a load for each retry, from version 5. An event whose first failure came before that still goes by the present secret, since its numbers follow from the cluster's own seed, which no row may hold.

**Tests.** `a_retry_draws_the_same_numbers_after_the_secret_has_changed`, `the_retries_of_a_send_that_never_arrived_…`.
