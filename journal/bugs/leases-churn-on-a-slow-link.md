# Leases churn on a slow link

**Found by** a tester who checked a record against the promises. With two separate executors on links of 20 Mbit/s, a handler that read 30 MB was still pending after 300 s and 46 moves of its lease. With one executor it took 33 s, and it passed at 50 Mbit/s.

**Cause.** Probes and nudges wait behind loads, and their answers behind waves, so the holder counted as gone after 1 s. The back-off ends at 8 s, and the transfer takes 12. Meanwhile the executor repeated its calls, which put the same bytes on the link again.

**Fix.** The transport already told Raft of a clogged link, and now tells the lanes too. A store then excuses the holder's silence, and its unanswered nudges for a minute, and prefers other executors for new leases. Buffers can hide a clog from the writer, so an executor that sees one also beats unasked, and answers for the spaces that await loads. It repeats a call on such a link only after 30 s.

**Cost.** While a link stays clogged, a call that was really lost is made up for that much later.

**Tests.** `a_holder_keeps_its_lease_while_a_clogged_link_explains_its_silence`, `a_call_is_repeated_on_a_clogged_link_only_after_a_long_time`.
