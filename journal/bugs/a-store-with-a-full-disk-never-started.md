# A store with a full disk never started

**Found by** a tester of the limits, once [moved payloads](moved-payloads-filled-the-disk.md) had filled it.

**How it showed.** It restarted every 5 s, although its log was mostly in its state already.

**Cause.** The log was cut only after two flushes, which needed room, and was purged only if under 16 MiB of it were in use. A file of rows that did not fit stayed while its writer waited, and kept the last room from the log.
A compaction could take that room too. And the reserve was measured only in the data folder, although `state` or `log` may be a link to another volume.

**Fix.** [The start frees what it can](../every-byte-takes-room.md#starting-on-a-full-disk), or names the room that it needs. A failed file is deleted at once, the log waits for that, and RocksDB goes on after it. [Each of the three places is measured](rows-claimed-room-on-the-logs-volume.md).

**Tests.** `a_store_without_room_for_a_flush_cuts_…`, `a_log_that_is_too_long_to_copy_…`, `a_store_on_a_full_disk_ends_its_buffers_early`, `a_write_of_the_log_waits_…`, `a_compaction_or_flush_that_finds_no_room_…`, `leftovers_go_without_any_row` and `a_part_that_is_a_link_…`.
