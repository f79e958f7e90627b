# An unfinished WebSocket message held its memory for ever

**Suspected by** a tester of the clients, and confirmed by the test.

**Cause.** A message over 8 KiB is charged to the memory for bodies as it arrives. Unlike a body over HTTP it had no time limit, so a client that fell silent halfway kept part of its space's share, or one of the node's four overdrafts.

**Fix.** It gets the 60 s of a body, checked at each heartbeat. The connection then closes with 4408.

**Cost.** A message that needs longer than that must be made smaller, as over HTTP.

**Tests.** `a_large_message_that_stays_unfinished_closes_with_4408`, `neither_a_finished_message_nor_pongs_leave_a_deadline`.
