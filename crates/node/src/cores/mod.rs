//! How the cores fit together within one process. Like them it does no I/O, so the simulator runs
//! exactly this.
//!
//! A node's spaces are dealt out to its `lane`s, one for each core. A lane has the `leaders` of its spaces, the
//! executor that runs them, or both. It works ahead of the log, and at each `tick` hands what it has written to the
//! `store_host`, which replicates it and is the output gate: it alone lets out what rests on those writes.

mod arrivals;
mod backlog_of_writes;
pub mod backups;
mod change_logs;
mod commits;
pub mod delegation;
mod disk_waits;
mod elections;
mod gathering;
pub mod handover;
mod health;
pub mod lane;
pub mod leaders;
mod led_shard;
mod led_shards;
mod lineage;
mod lobby;
pub mod near;
pub mod routing;
mod steering;
pub mod store_host;
pub mod store_work;
pub mod succession;
pub mod tick;
pub mod time;
pub mod vitals;
