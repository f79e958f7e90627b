//! What clients change directly: `commit`, `deploy` and `faults`, with the `changes` that they leave and
//! the `triggers` that they fire, or are `skipping` and `muting`. `vouching` carries that over a handover.

pub mod changes;
mod commit;
pub mod deploy;
mod faults;
mod fingerprints;
mod following;
mod guarded;
mod muting;
mod put_back;
pub(super) mod skipping;
pub mod triggers;
mod vouching;
mod walking;
