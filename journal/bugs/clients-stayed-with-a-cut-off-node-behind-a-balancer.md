# Clients stayed with a cut-off node behind a balancer

**Found by** a tester of the clients, with the manual's nginx and with a TCP balancer that checks `/readyz`.

**How it showed.** One node of three lost its links to the others. A busy npm client whose shared WebSocket led to it failed every call for as long as that lasted, 0 of 2,895.
Behind the TCP balancer, both Python clients and the npm one stayed with it for 60 s, and Python's consumer of a feed got no page at all.

**Cause.** A client leaves a node that answers 503 by taking its next URL. With one URL, each repeat took the same connection, and kept it from going idle.

**Fix.** A node that is not ready closes the connection with each 503, which mends every HTTP client. The npm package sends nothing new over a socket that has brought a 503.
A node that is ready keeps its connections, so that one shard's election does not cost all clients a handshake.

**Tests.** `a_node_that_is_not_ready_ends_a_connection_…`, and `a busy client leaves the socket of a node that answers 503, …`.
