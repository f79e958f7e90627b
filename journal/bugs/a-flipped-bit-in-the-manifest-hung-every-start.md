# A flipped bit in the manifest hung every start

**Found by** a tester of the operator's tools, with random flips.

**How it showed.** A record's type went from 1 to 5. The scrub then took a whole core and never ended, while the store stayed ready. Each later start did the same, and logged nothing.

**Cause.** That type is for reused files. In any other file, RocksDB's reader skips such a record without moving on.

**Fix.** Before RocksDB reads a manifest, the store goes through the records' headers, and takes those types for corruption. RocksDB reports all other damage itself.

**Cost.** One more read of the manifest for each opening.

**Tests.** `each_wrong_type_in_the_manifest_is_corrupt`, and a case of `the_scrub_finds_and_mends_what_would_fail_a_start`.
