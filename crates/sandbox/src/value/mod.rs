//! Moves JSON into and out of the guest. The text is read and written here, natively. The guest only
//! builds or walks values, by way of a tape whose format `abi::Tag` gives.

mod from_guest;
mod number;
mod scan;
mod to_guest;
mod views;

pub use from_guest::{Arguments, Bound};
pub use to_guest::{Listed, Reply};
pub use views::Views;

/// A double holds every integer up to this one. Those beyond it are `BigInt`s.
const MAX_EXACT_INTEGER: u64 = 1 << 53;
