//! Keeps the space at one seq of the store, and brings events in: `opening` at first, then `feed`.

pub mod feed;
pub mod opening;
