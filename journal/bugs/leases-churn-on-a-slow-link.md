# Leases churn on a slow link

**Open.** **Found by** a tester who checked a record against the promises. With two separate executors on links of 20 Mbit/s, a handler that read 30 MB was still pending after 300 s and 46 moves of its lease. With one executor it took 33 s, and it passed at 50 Mbit/s.

**Cause,** from reading. Heartbeats wait behind loads, so `Executors::health` takes the holder for gone after 1 s. The back-off ends at 8 s, and the transfer takes 12.

No fix was tried.
