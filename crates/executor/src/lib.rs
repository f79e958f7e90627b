//! The scheduler of a space.
