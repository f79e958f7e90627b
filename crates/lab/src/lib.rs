//! Simulator, fault injector, history checker and benchmarks.

pub mod bench;
pub mod client;
pub mod local;
