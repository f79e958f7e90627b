# A key from a fast clock ran twice

Found by a tester who followed up suspicions. A repeat under a UUIDv7 key from over a retention ahead got the first answer, and much later ran again.

**Cause.** Such a key is kept for one more retention at most, but any future date counted as young.

**Fix.** A key is kept for as long as it looks young. One that is further ahead than both a day and the retention gets `key_expired`, or 503 if a doubt leaves that open.

**What failed.** Refusing from one retention on would have shut out clocks that are minutes ahead under a short retention, which two tests use.

**Cost.** A client whose clock is over a day ahead cannot write under such keys.

**Test.** `store/tests/shard/events.rs`: `a_uuid_key_from_further_ahead_…`.
