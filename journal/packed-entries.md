# Packed entries: deltas and compression in the log

Since 0.5.0, leaders [log no deltas](bugs/edits-are-lost-with-their-base.md).

## The problem

A byte between real machines costs about 20 ns of CPU, and each byte of the log is sent twice. A `tidewell` event sent 4.6 KB, and a small
edit of a 50 KB document 97 KB. Compression of whole messages had been [removed](bugs/compression-leaked-across-spaces.md), since their size told of other spaces' data.

We parsed the logs of two short runs: 9,524 events of `tidewell` and 1,425 of `projects`. Cells are bytes for an event, keys included.

| | `tidewell` | `projects` |
|---|---|---|
| Documents | 1,366 | 6,133 |
| Pending events, put and deleted | 233 | 1,441 |
| Keys and outcomes | 225 | 416 |
| Outbox, counters and marks | 199 | 565 |
| Headers | 147 | 426 |
| Changes, derived values, indexes and timers | 139 | 843 |
| **All** | **2,310** | **9,820** |
| Of those, rows' headers and spaces' names | 433 | 1,177 |

## What to compress together

Each option was tried on those same logs.

| Bytes of log for an event | `tidewell` | `projects` |
|---|---|---|
| Short headers, and each space's name once | 1,965 | 8,822 |
| And LZ4 on each value | about 1,490 | about 5,410 |
| Or LZ4 on each space's rows | 1,207 | 4,570 |
| Or zstd 1 on each space's rows, for 17 and 46 µs | 1,040 | 3,403 |
| Deltas from 256 B, and no compression | 1,284 | 4,902 |
| And LZ4 on each space's rows | 823 | 2,667 |

Compressing by space is smaller, but **each value is packed alone**. An effect's payload is written by another space, and a post's by any user. In one
context with the target's documents, it would bring the old leak back. For the same reason keys share the space's name and no more: an index's keys hold users' values.
What is left is that a program may put a stranger's text and a private value into one document.

## What makes the delta

Means over the rewritten documents of `projects`: bytes, and µs to make it.

| Document | Ours | gdelta 0.2 | zstd 1, base as prefix, new context | LZ4, base as dictionary | Whole, LZ4 |
|---|---|---|---|---|---|
| 390 B | 42, 0.9 | 30, 1.1 | 45, 13 | 33, 0.9 | 177, 1.3 |
| 5.7 KB | 133, 3.0 | 105, 4.4 | 92, 17 | 111, 2.9 | 3,014, 13 |
| 47 KB | 124, 12 | 102, 34 | 115, 33 | 314, 18 | 21,451, 102 |
| 86 KB (six of them) | 127, 18 | 96, 74 | 95, 45 | 38,141, 275 | 38,766, 202 |

Ours has 8 bytes of hash, which the others lack. LZ4 sees only 64 KB back, and zstd would add a C library and costs most where documents are many. gdelta was
close, and three times as fast as ours on `tidewell`'s large documents, whose edits are all at their start. But a log must replay in every later release, and that crate is
at 0.2. Ours is a hundred lines: it strips the common ends, and indexes every 16th byte of the rest.

## Where a delta meets its base

- **The base is what a read would have found** just before the layer. No other thread writes a lane's keys, and a layer commits only after all earlier ones. So there is no
  cache of bases to go stale at a split, a snapshot or an election.
- **Followers read it from their engine,** which stores rows and the applied index in one batch. So no entry is replayed over a newer state.
- **Only a row written in the last 30 to 60 s** is a base. It is then in a write buffer or the kernel's cache, unless memory is very short. That is likely, and not certain. Small rows [later got less time](even-background-work.md).
- **A leader applies its own plain rows,** so a bug in packing would damage only followers.
- **An only voter logs whole rows.** Otherwise a bad block under a document would take the later writes with it.
- **An unreadable base spoils one row.** Stopping the copy, or dropping its state, were considered. Both turn bad rows on several copies into a lost shard. The upper
  half of a split now inherits its parent's damage, since no scrub would find a spoilt row.
- Bounds on memory, on flushes and on a follower's backlog count unpacked bytes.

A separate executor's wave uses the same delta, from its cache. There a wrong base is possible, after a client's write. The hash shows it, and the wave goes again whole.

## Figures

Optimized builds without LTO. Each pair ran at the same time, three nodes on four cores each, for 8 or 12 s, once. The rest of the machine had a load average of 100 to 200,
so CPU times are within about 5% and tails say little. Commit ab1393aa is the side that logs documents whole and compressed.

| For an event | Between nodes | CPU, µs | Of that, Raft thread |
|---|---|---|---|
| `edits`, 500/s: before, and packed | 99,975 B, 1,050 B | 3,257, 3,020 | 693, 699 |
| The same: whole and compressed, and deltas | 46,000 B, 1,045 B | 3,152, 2,928 | 678, 720 |
| `projects`, 1,000/s: before, and packed | 24,572 B, 5,456 B | 2,619, 2,714 | 373, 438 |
| `tidewell`, 8,000/s: whole and compressed, and deltas | 3,417 B, 2,551 B | 365, 380 | 56, 56 |
| `tidewell`, 6,000/s, a later build: deltas from 1 KiB, and from 256 B | 2,625 B, 1,992 B | 486, 467 | 75, 82 |
| `tidewell`, 6,000/s: before, and packed | 5,307 B, 2,352 B | 509, 506 | 76, 88 |

With `--executors 2`, `edits` took 2,161 B at 1,000 a second, which misses the aim of 2 KB, and 1,995 B with 300 documents at 300 a second.

These pairs shared six busy cores, twice each. The later build of `hot` has other changes too.

| Before, and packed | Between nodes | CPU, µs |
|---|---|---|
| `counter`, 5,000/s | 2,962 B, 1,268 B; 2,713 B, 1,054 B | 396, 373; 343, 320 |
| `hot`, 50 KB, `--executors 2` | 62 KB, 16 KB; 69 KB, 17 KB | 1,268, 1,101; 1,115, 971 |

Run one after the other on those cores, `counter` came out worse, at 339 and 389 µs, and so did deltas in `hot`'s waves, at 952 and 1,089.

**On loopback packing saves CPU only for large documents,** and may cost up to 4% elsewhere. At 8,000 a second, which saturates four cores, the side with deltas
completed 7,326 against 8,209. At 20 ns a byte, deltas save 17 µs for a `tidewell` event beyond compression, and packing 380 µs in `projects`. That was not measured on real machines.

A delta pays from about 256 B. At 370 B it saves 225 B twice, which is 9 µs, for 1.6 µs and three reads of a buffer. At 190 B it would save 5 µs, which one read of RocksDB takes back.

## Planted faults

The simulator makes deltas of documents of any size, and fails if one does not fit a readable row.

| Fault | Caught |
|---|---|
| The leader takes a base from below its pending layers | By the first seed: the followers never stay whole |
| A follower overlooks the rows that are staged before the delta | The same |
| No hash is checked | By `replica/tests/simulation/packing.rs`, but not in the 10 seeds that were run |
| A copy does not report its spoilt row | The same |
| A split forgets the damage; an only voter logs deltas | By those tests. No seed was run. |

## What is left

- **A spoilt row took the place of its base,** so a failed read that would have passed became lasting damage. Such deltas now [wait beside it](waiting-deltas.md).
  The heir of a takeover once [did not notice](bugs/an-heir-hid-its-spoilt-row.md).
- Followers unpack on the Raft thread, and a read of a base there first indexes what its lane has not. Unpacking by lane needs deltas inside the engine.
- Each copy still copies and hashes the whole document, and writes it whole to its state.
- Trigger events, change rows, feeds, loads and snapshots carry whole documents. So do the waves of a node of both roles whose leader is elsewhere.

## The format in 0.4.0

A commit needs one follower of two. What no commit needs waits for the next message to the same node, and at most until the next heartbeat, 100 ms later.
That is all traffic with the other, **spare** follower, and every reply to a heartbeat. If a commit or a read is 20 ms late, the leader calls the spare follower in.
So the third copy has a write up to 100 ms after the other two.

All traffic between nodes is encrypted with TLS. The lane that wrote an entry's rows **packs** them, and all copies log those same bytes.

| A value | Goes as |
|---|---|
| In the table Data, of 256 bytes or more, and also written by this lane in the last 30 to 60 s, with at most six writes of such rows since then for each of its bytes | A **delta** from the value before it, its **base**, unless over half of it is new. A copy is likely to have so recent a base in memory. |
| Otherwise, of 192 bytes or more | An LZ4 block, if that saves an eighth |
| Any other | It is |

Each value is packed alone, and rows share only their space's name. So no message's size tells whether one row repeats another, in its own space or any other.
It does tell how much of a document has changed, and how much a document repeats itself. Snapshots, the control group's entries and those of a group with one voter are not packed.

A copy that cannot read a base leaves it as it is, stores the delta beside it, and goes on. Each read of that row applies the deltas that **wait** there. So it fails while the base is unreadable, as do a snapshot and a backup that
need the row, and gives the newest value from then on. Writing the row whole or deleting it drops those deltas. The copy counts as damaged, and is replaced once another is sound.

If a readable base gives a value with the wrong hash, which only a bug or bad memory causes, the copy stores the row as **spoilt**. It is unreadable until it is written whole or the copy is replaced.

A packed entry is the byte 3 and then parts, each with its unpacked size and its length. Numbers are postcard's varints. A row in a part has:

1. One byte: the table's number, plus 0x00 for a deletion, 0x10 for a plain value, 0x20 for LZ4 or 0x30 for a delta. A period's four bytes follow it.
2. The number of its key's prefix within the part. The first use of a number is followed by the prefix's length and bytes.
3. The length and bytes of the rest of the key.
4. For LZ4 or a delta, the value's length. Then, unless it is a deletion, the length and bytes of its form.

A delta is the value's XXH3-64, little-endian, and then steps: the length and bytes of new text, and the offset and length of a span of the base. A spoilt row's value is `0xff` and `spoilt`.
A waiting delta is a row of Data that never leaves its copy. Its key is the space's hash, `0xff` and `delta`, the row's key, and its number from 0 in eight bytes, big-endian. Its value is `0xff` and `delta`, and the delta.
The engine's record for the id 2²⁰ − 1 maps the key of each such row to its count of deltas.
