# Reads between writes cost the square of the writes

**Found by** a tester of the core. A handler that reads a current derived value before each write fails with `limit_exceeded` from about 5,500 writes. One that lists a prefix's first document and deletes it, over and over, fails from about 4,000. The failure is visible, and nothing commits.

**Cause.** After each write, the values downstream of the run's writes are worked out from all of them. And each listing walks over all that the run has deleted.

**Fix.** While the graph is unchanged, only the ids that were written since the last read are followed. A run remembers the spans in which its listings found nothing, and takes out each id that it sets. Those spans count as read, so anyone else's write there restarts the run. A slip in either would give a wrong answer, so debug builds compare both with the long way, for runs of up to 64 writes.

Listings of an index passed over its removed rows in the same way, and have the same cure.

**Tests.** `a_run_may_read_between_all_the_writes_that_it_is_allowed`, `a_listing_finds_what_its_run_has_set_where_earlier_ones_found_nothing`.
