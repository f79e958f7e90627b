# Listings after a purge

## The problem

After a purge, a prefix's first page took 18 to 36 times as long. Each listing walked one tombstone for each deleted row: at first in the write buffers,
and after write-back in RocksDB's files. A test counts over 9,000 passed for 10,000 deletions in either place. Indexes' rows and queues are scanned in the same way.

## Options

All but the last were only reasoned about.

| Option | Verdict |
|---|---|
| Compact where tombstones are dense | It does nothing for the minutes that they spend in a buffer, and each compaction rewrites the first level. |
| Turn runs of deletions into deleted ranges | The writer would have to read, to know that no row lies between. Every read checks every range. |
| A floor for each prefix, as queues have | Users choose the prefixes, and may delete anywhere. |
| **A scan that has passed many leaves a shortcut** | Built. |

A shortcut is a range, and the few keys in it that may have a row. It lives in the newest buffer, through which all rows come, and passes to the next.
It names keys, and not only empty ranges, because a queue with random ids would cut those into ever smaller pieces.
Scans count tombstones, those in files by RocksDB's own counter. Timing them would take a cold disk for a purge.

A scan reads a snapshot, so rows may have come before its shortcut is there. Each part therefore keeps which entries have been written since its oldest snapshot.

## Measured

`bench tenant purge`, one node on a shared machine, once each. It gives the median of 51 listings.

| Deletions | Without shortcuts | With them |
|---|---|---|
| 60,000 | 23.9 times | 1.2 times |
| 200,000 | | 1.1 times |

Two planted faults, a shortcut that misses the rows since its snapshot and one that an older snapshot uses, each failed the random test at its first seed.

## What it costs

- The first listing after a purge, a restart or a change of leader is as slow as before.
- So is the next after about 300 new keys in the range with no listing between, or after 128 newer shortcuts on its lane.
- The tombstones keep their disk until an ordinary compaction.
