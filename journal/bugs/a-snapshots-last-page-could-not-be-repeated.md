# A snapshot's last page could not be repeated

**Found by** a tester of reads. A client that lost the answer got 404, and had to begin the whole listing again.

**Cause.** The store dropped the snapshot as it served a page without `more`.

**Fix.** It stays for its two idle minutes, but is the first to go when another needs its room.

**Cost.** A finished export can keep a write buffer for that long, within the same limits as before.

**Tests.** `an_exports_last_page_can_be_repeated_until_another_needs_its_room` and `a_snapshot_shows_one_state_…`.
