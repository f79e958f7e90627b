//! The scheduler: runs the events of the spaces whose leases it holds, and commits them in waves.
//!
//! It does no I/O. A driver hands one [`Executor`] its messages and ticks, lets it work, and sends
//! what it flushes. To follow an event, read `space/mod.rs` and the modules in the order it lists them.

mod cache;
mod codes;
mod config;
mod context;
mod engine;
mod executor;
mod large_loads;
mod loader;
mod party;
mod rota;
mod size;
mod space;
mod stats;
#[cfg(feature = "testing")]
pub mod testing;
mod watch_room;

pub use config::Config;
pub use executor::Executor;
pub use space::{DoneErrand, Errand};
pub use stats::Stats;
pub use watch_room::WatchRoom;
