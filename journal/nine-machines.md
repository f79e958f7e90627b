# The whole service on nine machines

## The questions

One machine of 32 cores cannot answer these. Nine nodes of four cores and their generators do not fit on it, loopback charges little for packets,
all nodes share one page cache and one disk, and no node has its CPU taken by a host. Each was written down before its machines were started.

| Question | Smallest set-up that answers it |
|---|---|
| 1. With calm placement, do 40 million documents load without a change of leader? Do 25,000 events a second and 60,000 watchers then stay within the limits? Where does an event's CPU go, and what makes the slow seconds? What does one machine's silence cost? | Nine servers of four cores, and three generators |
