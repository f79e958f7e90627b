//! What clients change directly: `commit` with its `expectations`, `deploy` and `faults`, with the `changes` that they leave and
//! the `triggers` that they fire. The `barrier` keeps those that skip triggers apart, and `gaps` are where it could not.
//! `notes` tell whether a first value holds a change, and `merges` whether a change may be of several.

pub(super) mod adoption;
mod ageing;
pub(super) mod barrier;
pub mod changes;
pub mod clearing;
mod commit;
mod confined_triggers;
pub(super) mod declarations;
mod deferred;
pub mod deploy;
pub mod expectations;
mod faults;
mod fingerprints;
pub(super) mod followed_inputs;
mod followers;
mod gaps;
mod guarded;
mod inspection;
mod library;
mod lost_releases;
pub(super) mod merges;
mod new_triggers;
pub(super) mod notes;
mod previous;
pub(super) mod put_back;
mod replacement;
mod saved_programs;
mod still_pending;
mod stints;
pub mod triggers;
