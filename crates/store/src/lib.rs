//! The rules of a shard.

mod context;
mod executors;
mod serve;
mod shard;
mod stats;

pub use context::{Action, Config, Context, Output};
pub use executors::Executors;
pub use serve::{Served, serve};
pub use shard::Shard;
pub use stats::{Counters, Stats};
