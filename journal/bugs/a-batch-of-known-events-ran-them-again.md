# A repeated batch of known events ran them again

**Found by** a tester of recorded histories. Its repeat came within the retention, but after the keys of its events had expired. Another batch under its key got 202.

**Cause.** A batch's key was stored only with the seq of its first new event.

**Fix.** It is always stored, so such a batch now needs room in its space. A repeat that has outlived its events' keys gets `key_expired`.

**Test.** `a_batch_uses_its_own_key_even_if_all_its_events_are_known`.
