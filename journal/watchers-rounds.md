# Watchers' rounds

## The problem

On six machines with 60,000 watchers, the threads that write updates took 32 µs of each event. In a profile of three nodes with 24,000 watchers and 10,000 events a second they took 40. They woke 800 times a second on each node,
since every commit of every node has pushes, and a round had two or three. Going to sleep and waking was 11% of their time, and waking them cost Raft's thread and the links another 2.6 µs.
Apart from the kernel's writes, which were 30%, the rest was spread over first touches of topics, connections and code.

The floor is one write for each update, about 12 µs an event on loopback.

## What was built

The first writer makes a round only every two ticks, or every 6 ms if that is sooner, for as long as pushes follow each other closely. The first push after a lull is served at once, and so is every push on a node that does not tick.
A document's text also gets its room at once, where it grew three or four times.

Two clusters of three nodes ran at the same time on the same nine cores, with one seed: `tidewell --scale 0.4 --doc-scale 0.01`, 8,000 events a second and 20,000 watchers, for 14 s. The builds were optimised, without LTO or a profile. It is one run.

| | Watchers, µs an event | Their switches | Writes to clients | Update p50, ms | p99 |
|---|---|---|---|---|---|
| Before | 39 | 0.40 | 0.93 | 7.3 | 16.2 |
| With rounds | 25 | 0.12 | 0.83 | 9.5 | 19.8 |

**An update is up to 6 ms later on a busy node,** of the 100 that it may take. So are a new watch's first calls. Commits do not wait for it.

## Not built

Each update is still a packet, and its acknowledgement another. A connection of the service has seven a second, so only a pause of tens of milliseconds would join many.
