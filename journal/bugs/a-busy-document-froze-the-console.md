# A busy document froze the console

**Found by** a tester of the clients. With 300 writes a second to one of 191 documents, the Documents view froze for 14 s, called an old state live, and then blamed the node.

**Cause.** It drew its table for each update. A browser queues a socket's messages without limit, so the node skipped no states, and the page fell behind.

**Fix.** Updates are applied at once, and drawn at most every 100 ms. A draw that is due is dropped when its watch ends.

**Twins.** The demo drew its lists for each snapshot, and now pauses too. The console's other views poll, and ask again only after they have drawn.

**Cost.** An update shows up to 100 ms later.

**Test.** "updates that have queued up are drawn together…" in `console/test/truth.test.ts`.
