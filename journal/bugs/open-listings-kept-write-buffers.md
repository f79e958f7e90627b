# Open listings kept whole write buffers

**Found by** a review of the code, and shown on real processes: 32 listings of two small documents took a node with `--memory 512MiB` to 1,800 MiB.

**Cause.** A snapshot keeps the write buffer of its time, since the file that RocksDB gets lacks what was overwritten. Snapshots were bounded only by number.

**Fix.** A listing copies its own space's documents out of the buffers, and lets those go. If that is over 2 MiB it keeps its buffer, as three listings may at once, and two of one space. Counting alone would have let any two tenants refuse all others. Of the snapshots that backups' failed cuts leave unread, two stay.

**Cost.** A fourth listing of a space that has just been written much gets 429.

**Tests.** `a_narrowed_snapshot_sees_the_same_rows_and_keeps_no_buffer`, and those of `shard/pins.rs`.
