//! Every conversion of a row that an earlier release stored. A row is converted as it is read, and replaced when it is next written.
//!
//! `rows` has the conversion of each kind of row. The other files have the old layouts that those share.
//! Formats 4 and later only add variants, so they need none, but for the `layers` of settings.

mod format_2;
mod format_3;
mod header;
pub mod layers;
mod programs;
#[cfg(test)]
mod released;
mod requests;
mod rows;
