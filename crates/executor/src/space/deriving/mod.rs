//! Keeps derived values: `graph` knows which are out of date, `deploy` which exist, `resting` which may wait, and `query` answers
//! clients' reads of them. An `index` is a kind of derived value that is brought up to date in parts.
//! `followers` and `newborn` know what triggers need of them, the latter through a `witness`.
//! A query that is `watched` waits for news, and its result is `kept` from one call to the next.

mod deploy;
pub mod followers;
pub mod graph;
pub mod index;
mod kept;
mod newborn;
pub mod query;
mod query_line;
pub mod resting;
pub mod watched;
pub mod witness;
