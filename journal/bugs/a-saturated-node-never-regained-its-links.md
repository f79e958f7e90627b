# A saturated node never regained its links

**Found by** [the run on 1,000 machines](../thousand-machines.md), which stayed down after a minute's overload until all were restarted.

**Cause.** Lateness caused work.

1. A saturated node is a second late for all its peers at once, and each gives its link up.
2. They dial again within 0.25 to 4 s, and those that it had dialled itself took no turn.
3. The accepting loop took one socket for each round of a busy runtime. Once the kernel's queue was 3 s long, every socket that it reached had been given up.

**Fix.**

- The kernel's queue is emptied at once, and a socket that is closed takes no turn. All but the members of a node's own groups take turns.
- A silent link is reported at once, but kept for a leeway that grows with the node's links. The same leeway lengthens a handshake's timeout and the pause between dials. What waits for such a link is dropped each second.

**Cost.** After a partition, TCP's own backoff delays a link for up to 20 s on a node with a thousand links, and 2 s between members of one group. Three nodes behave as they did.

**Not shown.** The fix has not met a thousand machines. The tests have 300 transports in one process.

**Tests.** `net/tests/transport/crowd.rs`.
