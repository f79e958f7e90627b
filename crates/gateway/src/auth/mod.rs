//! Who is asking, and what they may do. Every check is made before the cluster is called, so a
//! refusal says nothing about what exists.

pub mod issuers;
mod rights;
mod token;
mod verifier;

pub use rights::{Right, Rights};
pub(crate) use token::unauthorized;
pub use token::{Claims, TokenKey};
pub use verifier::Verifier;
