//! Keeps derived values: `graph` knows which are out of date, `deploy` which exist, and `query` answers
//! clients' reads of them.

mod deploy;
pub mod graph;
pub mod query;
