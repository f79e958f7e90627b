# A repeated write ran again for the next tenant

**Found by** a tester's checker, under cut links, while names were deleted and used again.

**How it showed.** A post with the admin's token ran, but its answer was lost. The space was deleted and the name given out again. A late attempt under the same key then ran for the next tenant, and sent its effect a second time.

**Cause.** A deletion erased the keys. Users' tokens end with it, but the admin's does not.

**Fix.** Erasure leaves each key's digest in its period. A repeat under a random UUID, as the SDK and the command send, gets 404. Other keys stay free, since the next tenant may well choose "order-17" again, and nothing tells that from a repeat. An attempt that the former tenant never took leaves no digest, so it can still arrive late, as a first attempt.

**Cost.** A deleted space keeps a small row for each key until the retention ends.

**Test.** `a_write_that_is_repeated_under_a_random_key_does_not_run_again_for_the_next_tenant`.
