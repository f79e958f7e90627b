//! Takes finished runs to the store.
//!
//! `journal` holds them, each with its `footprint`, until a `wave` commits them with the `ledger` of
//! derived values. `turn` keeps conflicts from starving anyone.

pub mod footprint;
pub mod journal;
mod ledger;
pub mod turn;
pub mod wave;
