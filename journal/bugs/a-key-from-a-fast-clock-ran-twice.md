# A key from a fast clock ran twice

Found by a tester who followed up suspicions. A repeat under a UUIDv7 key from over a retention ahead got the first answer, and much later ran again.

**Cause.** Such a key is kept for one more retention at most, but any future date counted as young.

**Fix.** A key that is dated further ahead than that gets `key_expired`, or 503 if a doubt leaves it open.

**Cost.** A client whose clock is over a retention ahead cannot write under such keys.

**Test.** `store/tests/shard/events.rs`: `a_uuid_key_from_further_ahead_…`.
