//! Takes finished runs to the store.
//!
//! `journal` holds them, each with its `footprint`, until a `wave` commits them with the `ledger` of
//! derived values. `turn` keeps conflicts from starving anyone, `oversize` makes the next wave smaller than
//! one that did not fit, `causes` counts a run's hops, and `gate` keeps in what has yet to commit.

pub mod causes;
pub mod footprint;
pub mod gate;
pub mod journal;
mod ledger;
pub mod oversize;
pub mod turn;
pub mod wave;
