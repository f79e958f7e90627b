# One dead node made a busy client flood its proxy

**Found by** a tester of the clients, with the manual's nginx before three nodes.

**How it showed.** After one node was killed, a round of 10,000 posts opened 9,000 connections and took 9 to 14 s, where it had taken 0.5 s over 32. With 20,000 the process ran out of files.

**Cause.** One WebSocket's handshake got the dead node's 502, and the next answer over HTTP came from a sound one. The client concluded that the proxy passes no WebSockets, and opened none for 30 s.
Writes over HTTP had no bound on their connections, as reads have.

**Fix.** Small writes that go over HTTP take turns as reads do, 256 at once. And a failed handshake proves nothing while another socket to the same URL works.

**Test.** `writes that find no WebSocket take turns`.
