//! Simulator, fault injector, history checker and benchmarks.
