# Many writes at once never crossed a slow link

**Found by** a tester of the clients. On steady links to a healthy node, these ended in `UnavailableError`: 84 of 100 writes of 4 kB at 30 kB/s, all of 60 writes of 40 kB at 125 kB/s, and all of two tabs' six writes of 400 kB at 100 kB/s.

**Cause.** [The signs of life on a slow link](the-npm-package-cut-off-steady-transfers.md) assumed that a request has the link to itself. A shared socket's message of 256 KiB gets no answer until it is whole. A body was probed for as long as it would need alone. Other tabs took the connections that the probes needed.

**Fix.** Messages end at 16 KiB, and a socket's silence doubles the next attempt's time. A body is probed for as long as its share of the slowest link would need. A browser also probes by opening a WebSocket, which is outside its six connections.

**Rejected.** A cap on uploads in Node.js would let one slow space hold up a server's other spaces. Probes for the shared socket would keep a dead one open while its node lives.

**What failed.** A tester of the fix let all connections die silently beside a healthy node. The probes kept eight writes of 40 kB waiting until their timeout, so none was repeated. A share of the link now counts for only half of the time that a call has left. Small bodies had begun to send probes too, which filled a slow link. They send none again.

**Cost.** A burst goes in more messages. [Two cases stayed open](uploads-are-cut-off-on-a-shared-link.md), and their fix replaced these probes.

**Test.** "many bodies" and "a shared socket's messages are short" in `sdk/test/slow.test.ts`.
