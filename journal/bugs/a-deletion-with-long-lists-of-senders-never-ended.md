# A deletion with long lists of senders never ended

**Found by** the tester who checked the record of requests. A space with a name of 128 bytes had 40 programs, each with 10,000 names in `acceptFrom`. Its deletion answered 202 for good and logged nothing, and other spaces' writes waited up to 2.9 s. It came with [farewells](effects-crossed-from-one-tenant-to-the-next.md), so no release had it.

**Cause.** A step was bounded by the rows that it read, but wrote a farewell for every name in them. The edit passed its limit, and was refused and made again each second.

**Fix.** A step writes at most 128 farewells, and may stop within a row. The row is erased only once all its names have been told, so a new leader misses none. A leader remembers whom it has told. An edit that is too large is logged.

**Cost.** Such a deletion still sends every farewell, since any of those spaces may have a letter on its way. The tester's 400,000 took 51 s in a test build on four shared cores, and no other write waited over 375 ms.

**Twins.** None found, by reading. Timers, ticks, deferred events, sweeps, inquiries, greetings, re-encryption and effects that are set aside each write a bounded amount for each unit of their budget.

**Test.** `long_lists_of_senders_are_told_a_few_at_a_time_and_none_is_left_out`.
