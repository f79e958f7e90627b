# Calls wait for the disk beside their lane

## The problem

A lane's loads [never wait for the disk](stacks.md#no-disk-read-in-a-load), but its rules did: for a key, a mark, a counter, a program or a header. All the lane's spaces then stood still.
With [a day's keys](an-aged-cluster.md#a-whole-day) a node makes 1,000 to 9,000 such reads a second.

## Options

Only the last was built.

| Option | |
|---|---|
| Run the rule from memory alone, and take it up again after a miss | A rule consumes its request, and a failed read sets off the handling of damage in many places. |
| Read the rows first on a reader thread | Two wakings for each call, and as many threads as reads in flight. |
| **Try the rows first, from memory alone. A miss asks the kernel for its block, and the call is tried again a millisecond later.** | Built. |

- **The call waits before its leader sees it,** so to the rules it is a late message, and no promise rests on this. What is read is thrown away, and a wrong guess costs only time.
- **Order is kept** among clients' calls to a space, among its holder's, and among one node's deliveries.
- **One call in 16 is tried** until one misses, and then all for 10 s. So a store whose rows are in memory makes a sixteenth more of these reads.
- **A wait ends after 100 ms,** or when 4,096 calls wait. The lane then reads the disk as before. The calls behind one that [waited in vain](bugs/a-space-waited-in-vain-for-each-of-its-waves.md) do not wait for a second. Some file systems refuse to tell what is in memory, so if the very first wait is in vain, none follows for ten minutes.

## Measured

One node of two cores with `--memory 256MiB`, 990 spaces and 12 million keys, at 2,000 events a second for 12 s. Its files were dropped from the page cache four times a second. The virtual disk was quick and shared, and the host's load average was over 100.

| | Commit p50, ms | p99 | µs an event, without compaction |
|---|---|---|---|
| Before | 21, 42, 29 | 97, missed, 141 | 608, 782, 708 |
| Now | 21, 20 | 59, 44 | 718, 667 |

The runs after the first alternated. In the one with misses, the host took 4% of the time. No slower disk was tried, where the gain should be larger.

## What still reads the disk on a lane

- The outcome for a repeated post, the rows for triggers and timers, and those of deploys and other rare calls.
- A new leader's walk over its headers, and the filling of its filters of keys. Both read in order, a block at a time.
- A row's filter, index and block are fetched one after another, with a millisecond between tries.
