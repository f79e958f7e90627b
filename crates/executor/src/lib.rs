//! The scheduler: runs the events of the spaces whose leases it holds, and commits them in waves.
//!
//! It does no I/O. A driver hands one [`Executor`] its messages and ticks, lets it work, and sends
//! what it flushes. To follow an event, read `space/mod.rs` and the five files that it lists.
//!
//! A module uses only those of its own group below, and of earlier ones. `tests/imports.rs` holds the crate to that.

// What depends on no space.
mod buffers;
mod cache;
mod codes;
mod config;
mod engine;
mod errands;
mod footprint;
mod ids;
mod index;
mod large_loads;
mod loader;
mod memory_line;
mod party;
mod portions;
mod rare;
mod rota;
mod size;
mod stats;
mod table;
mod watch_memory;

// What the spaces of a thread share.
mod context;
mod library;

// The parts of a space follow. First its lease,
mod lease;

// and its copy of the store's state.
mod view;

// Output that awaits a commit, events and jobs, and counts of what they use.
mod gate;
mod scheduler;
mod usage;

// Finished runs, turns against clients' writes, and watched queries.
mod commit;
mod contention;
mod watches;

// Derived values and indexes.
mod graph;

// Clients' reads of those.
mod reads;

// The steps that join them.
mod space;

mod executor;

#[cfg(feature = "testing")]
pub mod testing;

pub use config::Config;
pub use errands::{DoneErrand, Errand};
pub use executor::Executor;
pub use stats::Stats;
pub use watch_memory::WatchMemory;
