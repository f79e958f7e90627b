//! Runs handlers.
//!
//! `schedule` picks the next step, and `reruns` that of watched queries. `job`, `run` and `wait` take a run through its pauses, `view` answers
//! its reads, `holdings` and `readers` bound what those keep in memory, and `inspect` tells an operator what it waits for.

pub mod holdings;
mod inspect;
pub mod job;
mod patron;
pub mod readers;
pub mod reruns;
pub mod run;
pub mod schedule;
mod stale;
pub mod view;
mod wait;
