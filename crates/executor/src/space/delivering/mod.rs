//! Effects: `drain` delivers them, and `spare` runs those that multiply on spare capacity.

pub mod drain;
pub mod spare;
