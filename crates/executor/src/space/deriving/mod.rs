//! Keeps derived values: `graph` knows which are out of date, `deploy` which exist, `resting` which may wait, and `query` answers
//! clients' reads of them. An `index` is a kind of derived value that is brought up to date in parts.

mod deploy;
pub mod graph;
pub mod index;
pub mod query;
pub mod resting;
