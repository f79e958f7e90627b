# Idle spaces made an executor spin

**Found by** a tester of the core. After one tenant's sends to 160,000 unused names, other tenants' events waited 6 to 7 s, and up to 42 s with more.

**Cause.** Each such name is opened to send its bounce, and stayed open for 30 s. Between its budget and a quarter more, the executor had nothing to evict and gave no lease back. A look at a whole space counted as one look at a cell, so each tick was followed by 20,000 of them.

**Fix.** A look that frees nothing counts as 50, and one more for each of the space's jobs. A space without programs is given back after a second once the cache is full.

**Left.** Each such name keeps a small header in the store.

**Test.** `spaces_without_programs_are_given_back_as_soon_as_the_cache_is_full`. The cost of the looks is a matter of time, so only the tester's script shows it: the longest wait fell to 52 ms.
