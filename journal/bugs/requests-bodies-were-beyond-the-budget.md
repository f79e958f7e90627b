# Requests' bodies were beyond the budget

**Found by** a review of everything that holds memory.

**How it showed.** In a test of the shard, one space's requests to 800 hosts that hang held 192 MiB.

**Cause.** Places count attempts, and not their bytes. A node has about 7,000.

**Fix.** A body over 8 KiB takes its bytes from [the node's budget](../budget-outside-the-executor.md) before its attempt is counted, and gives them back once it has been sent. Without room the request stays on the disk, and asks again after 250 ms. Hosts that hang would keep the room. So a request leaves more of it free if its host is not known to be quick, again if it is a retry, and again if its space has other attempts under way.

**Cost.** 200 spaces sent 6,000 bodies of 250 KB to quick hosts in 8 s, against 7, in one run each. A retry's body lies in a row of its own, so it asks for 256 KiB until that has been read.

**Left.** Requests of one rank get the room by chance, and not in order. URLs and headers, up to 32 KiB an attempt, are not counted.

**Tests.** `the_bodies_of_requests_to_hosts_that_hang_stay_…` and `large_bodies_for_hosts_that_hang_leave_room_…`.
