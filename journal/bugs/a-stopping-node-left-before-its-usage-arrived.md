# A stopping node left before its usage had arrived

**Found by** reading the manual, which allowed a stop to lose counts.

**Cause.** A node ended as soon as its leaderships or leases had moved. Its last reports are sent just then, and must first find the new leaders. A node without a successor also answered queries after its last report.

**Fix.** The handover lasts until all reports are answered, within its 1.5 s. After the last answers to clients, the node waits up to 500 ms more.

**Cost.** A stop takes a round trip longer.

**What is left.** A query that is asked again because its holder fell silent [is not counted](a-query-was-counted-twice.md). Nor is a wave that commits while its leader crashes or is cut off before the holder hears of it.

**Tests.** `stops_lose_no_usage`, `known_issue_a_wave_whose_fate_is_lost_…`.
