//! Ids, values, limits, errors and time.

pub mod backoff;
pub mod compressor;
pub mod error;
pub mod event_error;
pub mod ids;
pub mod json;
pub mod limits;
pub mod seniority;
pub mod time;
