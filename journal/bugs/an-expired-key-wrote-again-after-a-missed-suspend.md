# An expired key wrote again after a missed suspend

**Found by** a tester of the fixes to clocks. One machine of three missed a suspend that was longer than the retention, another died, and the operator resumed the cluster. Repeats of keys from that span then overwrote later writes.

**Cause.** In a doubt, a key passes if it is dated near the time that was last proved. That machine had carried it forward by a monotonic clock that stood still.

**Fix.** [Such a time is only a guess while another node carries a later one](../a-proved-time-stays.md#the-rule).

**Test.** `a_proved_time_that_has_missed_a_suspend_…`.
