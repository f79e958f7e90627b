//! Simulator, fault injector, history checker and benchmarks.

pub mod bench;
pub mod chaos;
pub mod check;
pub mod client;
pub mod fleet;
pub mod local;
pub mod sim;
