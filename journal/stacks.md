# Stacks

Compaction is planned by `disk/rocks/plan.rs`, and no longer by RocksDB. The measurements follow.
