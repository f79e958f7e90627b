//! Indexes: incrementally maintained views over the documents under a prefix.
//!
//! An index is a node of the graph whose only input is that prefix, and which has no value. What it holds is in
//! `rows`, which are cached and loaded like documents and commit like derived values. A reader reads the node,
//! and so waits until it is clean, and then the rows that it wants. So any write under the prefix makes the
//! readers suspect, and only those whose rows change run again.
//!
//! `upkeep` brings the rows up to date, and `reading` answers a run from them. `lagging` slows the writers down.
//! `build` makes them anew, through a `pipeline` that hands each `errand` to another thread. `versions` says when new code needs that.

pub mod build;
pub mod errand;
mod known_totals;
pub mod lagging;
mod pipeline;
pub mod reading;
pub mod rows;
mod sum;
pub mod upkeep;
pub mod versions;
