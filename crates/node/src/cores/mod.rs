//! How the cores fit together within one process. Like them it does no I/O, so the simulator runs
//! exactly this.

mod bulk;
pub mod handover;
mod intake;
pub mod lanes;
mod led_shard;
pub mod routing;
mod steering;
pub mod store_host;
pub mod store_work;
pub mod vitals;
