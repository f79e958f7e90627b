# The service on separate machines

## The questions

On one machine, twelve cores hold 25,000 events a second with 60,000 watchers for two minutes, at a p99 of 29 ms. Loopback charges nothing for
round trips and little for packets, all nodes share one page cache, and 32 cores cannot carry four times that load. So these were left, and were
written down before any machine was started.

| Question | Smallest set-up that answers it |
|---|---|
| 1. Do 40 million documents, 25,000 events a second and 60,000 watchers stay within the limits for ten minutes? What does the loss of a machine cost then? | Six servers of four cores, and a client |
| 2. What do three such machines hold for ten minutes, beside 0.3.0? Do they keep every promise through real losses of power? | Three servers, and a client |
| 3. Do sixteen hold 100,000 a second? | Sixteen servers, and clients |
| 4. Do a hundred of one core hold 150 a second each, keep every promise through faults, and recover from an overload? | A hundred. A thousand only if they do the last two. |
| 5. Asked after the first three: the slow seconds came with changes of leader and of leases. Which of the rules that cause those help, and which harm? Nodes on one host all report the same busy share, so it cannot tell. | Six servers, with a twentieth of the documents |
