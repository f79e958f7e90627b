//! Indexes: incrementally maintained views over the documents under a prefix.
//!
//! An index is a node of the graph whose only input is that prefix, and which has no value. What it holds is in
//! rows, which are cached and loaded like documents and commit like derived values. A reader reads the node,
//! and so waits until it is clean, and then the rows that it wants. So any write under the prefix makes the
//! readers suspect, and only those whose rows change run again.
//!
//! `upkeep` brings the rows up to date, and `lagging` slows the writers down. `build` makes them anew, through a `pipeline`
//! that hands errands to other threads. `versions` says when new code needs that.

pub mod build;
pub mod lagging;
mod pipeline;
pub mod upkeep;
mod versions;
