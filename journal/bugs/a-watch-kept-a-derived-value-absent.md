# A watch kept a derived value absent

**Found by** a tester of reads. A watch that began between a program's removal and its deploy 80 ms later showed the value as absent for ever.

**Cause.** The holder answered with an absence whose removal no wave had carried. The value came back equal to the stored one, so nothing was written, and nothing pushed.

**Fix.** A read that meets an uncommitted removal, by id or in a listing, rides with the wave that commits it, as reads of uncommitted values do. Writing each returning value again was rejected: the next holder would not know to.

**Cost.** Such a read waits for a wave.

**Test.** `a_value_that_was_read_as_absent_comes_back_with_a_new_version`. The replay now demands that each derived value is shown as it is stored.
