//! Indexes: incrementally maintained views over the documents under a prefix.
//!
//! An index is a node of the graph whose only input is that prefix, and which has no value. What it holds is in
//! `rows`, which are cached and loaded like documents and commit like derived values. A reader reads the node,
//! and so waits until it is clean, and then the rows that it wants. So any write under the prefix makes the
//! readers suspect, and only those whose rows change run again.
//!
//! `upkeep` brings the rows up to date, and `reading` answers a run from them. `lagging` slows the writers down.

pub mod lagging;
pub mod reading;
pub mod rows;
mod sum;
pub mod upkeep;
