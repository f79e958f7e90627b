//! Effects: `drain` delivers them, and `growth` slows those that multiply.

pub mod drain;
pub mod growth;
