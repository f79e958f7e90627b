//! `tidewell import` and `export`.

mod cells;
mod dumps;
mod export;
mod import;
mod json;
mod records;
mod resume;
mod rows;
mod table;

pub use self::export::Export;
pub use self::import::Import;
