//! Ids, values, limits, errors, time and the budget of memory.

pub mod backoff;
pub mod budget;
pub mod charged;
pub mod compressor;
pub mod error;
pub mod event_error;
pub mod ids;
pub mod json;
pub mod limits;
pub mod seniority;
pub mod time;
