//! Runs handlers.
//!
//! `schedule` picks the next step. `job`, `run` and `wait` take a run through its pauses, `view` answers
//! its reads, and `inspect` tells an operator what it waits for. A `rehearsal` loads what an event will need while
//! it is still being accepted.

mod inspect;
pub mod job;
pub mod rehearsal;
pub mod run;
pub mod schedule;
pub mod view;
mod wait;
