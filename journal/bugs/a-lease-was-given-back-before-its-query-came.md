# A lease was given back before its query came

**Seen.** In seed 195 of `sim/confined.rs`, a lone query got no answer for two minutes from a healed cluster, while its space went through hundreds of leases.

**Cause.** The store grants a lease for a query, and the gateway then takes the query to the holder. That seed gives leases back after 20 idle milliseconds,
and its links took longer than that, so each lease had ended when the query came. A real node waits 30 s, or 1 s if it lacks memory.

**Fix.** A lease that has had no job is kept for at least that second, whatever the idle time. The seed is among the test's.
