//! Simulator, fault injector, history checker and benchmarks.

pub mod client;
pub mod local;
