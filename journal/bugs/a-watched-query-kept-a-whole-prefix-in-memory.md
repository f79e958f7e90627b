# A watched query kept a whole prefix in memory

**Found by** a tester of reads. Five watchers of "the first document under `files/`" took an executor with `--memory 64MiB` to 851 MiB.

**Cause.** A listing kept its whole prefix from eviction, whatever its limit, and every later write under it was cached. A watched query kept that for its 3 s, and some watcher always had it.

**Fix.** A listing keeps the whole prefix only while it waits for a load, and then only as far as it went. A watched query keeps no listing once it has its result.

**Cost.** A watched query may have to load its listing again.

**Test.** `a_listing_with_a_limit_keeps_no_document_beyond_it_in_the_cache`.
