//! Keeps a minority of wrong clocks from firing timers early, and from refusing fresh keys and tokens.
//!
//! In its `comparison`, a node asks a few `neighbours` what their `clocks` show and what they have heard of others'.
//! Its time goes by the `verdict`, of which a `note` outlasts the process.
//!
//! Nothing on a machine shows a suspend that its clocks have missed, so a verdict may be out of date at any moment.
//! So other machines witness the time in each log entry before any copy stores it: see `replica/group/agreement.rs`.

mod clocks;
mod comparison;
mod holders;
mod neighbours;
mod note;
mod offsets;
mod rivals;
mod setback;
mod steps;
#[cfg(test)]
mod tests;
mod verdict;

pub use self::comparison::{Comparison, SILENCE, TICK};
pub use self::note::Note;
pub use self::verdict::{Reading, Verdict, agree};
