//! `tidewell import` and `export`.

mod export;
mod import;
mod records;

pub use self::export::Export;
pub use self::import::Import;
