# A space passed its limit of size

**Found by** a tester of events, in two ways. Small writes, each followed by a refused request, put 64 MiB into a space of 8 MiB. And a full space took five sources of 4 MB by `upgrade`.

**Cause.** The bytes written since the last note of the size were only in the leader's cache, which a refusal, an eviction and a change of leader each drop. `upgrade` never asked for room.

**Fix.** That number is in the header, which every edit writes anyway. `upgrade` asks for room.

**Cost.** Up to three bytes in each header.

**Tests.** `small_writes_count_although_the_leader_forgets_the_space_between_them`, `a_full_space_takes_no_upgrade`.
