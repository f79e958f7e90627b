# A WebSocket was cut where HTTP got 429

**Found by** a tester of the clients. A commit of 2 MB closed it with 1006 while another client was slow to take a large read.

**Cause.** The refusal of memory for a message that was arriving became an I/O error.

**Fix.** The message is taken in under an overdraft, and its request is refused. There are four for a node and one for a space. Other connections wait for one, or for room. Waiting for room alone could leave half-read messages waiting for each other.

**Cost.** Up to 36 MiB more for bodies.

**Test.** `a_large_message_for_which_there_is_no_room_gets_429_and_its_socket_goes_on`.
