# A busy zone got no copies back

**Found by** a tester of the operator's tools. A zone returned with busy CPUs, got no copies, and nothing reported that.

**Cause.** Moves that mend zones had to pass the check for spare CPU, which is meant for those that even out counts.

**Fix.** A shard that lacks a zone moves a copy there if the disk has room. It counts as `changing` until then.

**Cost.** Busy machines get more work, though they are not asked to lead.

**Test.** `a_zone_that_returns_busy_gets_its_copies_back`.
