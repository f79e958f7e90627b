//! The stored format. `docs/storage-format.md` describes it, and a golden test pins its bytes.

mod aging;
pub mod contents;
pub mod early_stamps;
mod header;
mod header_rows;
pub mod index_errors;
mod keys;
pub mod layers;
#[cfg(feature = "next")]
pub mod next;
mod old;
mod reader;
pub mod releases;
pub mod replay;
pub mod restores;
pub mod rows;
pub mod usage;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_model::version::{SEVENTH, Version, Versions};
pub use tidewell_model::wire::append;

pub use aging::{Aging, period_around, period_of_keys, tables_of};
pub use header::{
    Barrier, Batch, Deferral, Deletion, ExpiryPart, Header, HotPart, LifePart, Notes, Secrets, Side, Stage,
    Stopwatch, TimeCheck,
};
pub use header_rows::{ColdParts, MALFORMED_HEADER, salvage_part};
pub use keys::{
    Family, KeyPart, ShortId, SpacePrefix, name_in, number_in, pair_in, space_of_header_key, successor,
};
pub use reader::{Reader, Span};

use crate::problem::{Problem, Result};

/// The first byte of headers and events. Later versions only add variants to its layouts.
const VERSION: Version = 4;
/// The latest format that this build can read.
pub const NEWEST_FORMAT: Version = Versions::OF_THIS_RELEASE.newest + cfg!(feature = "next") as Version;

/// What a family stores. Only `old` overrides these methods.
pub trait Row: DeserializeOwned {
    /// Reads a row of format 1, without its first byte. By default its layout is that of format 2.
    fn from_format_1(bytes: &[u8]) -> Option<Self> {
        Self::from_format_2(bytes)
    }

    /// Reads a row of format 2, without its first byte. By default its layout is that of format 3.
    fn from_format_2(bytes: &[u8]) -> Option<Self> {
        Self::from_format_3(bytes)
    }

    /// Reads a row of format 3, without its first byte. By default its layout has not changed.
    fn from_format_3(bytes: &[u8]) -> Option<Self> {
        whole(bytes)
    }
}

pub fn encode<T: Serialize>(row: &T) -> Bytes {
    let mut bytes = Vec::with_capacity(1 + encoded_size(row));
    encode_into(&mut bytes, row);
    bytes.into()
}

pub fn encode_into<T: Serialize>(bytes: &mut Vec<u8>, row: &T) {
    encode_at(VERSION, bytes, row);
}

/// Begins the row with its cluster's version, by which a cluster that has an earlier one refuses its backup.
pub fn encode_at<T: Serialize>(version: Version, bytes: &mut Vec<u8>, row: &T) {
    append(bytes, &(version.min(SEVENTH), row));
}

pub fn encoded_size<T: Serialize>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("rows encode")
}

/// Each row passes this on its way out of a [`Reader`], so no rule can take a later release's for a malformed one.
pub fn check_format(row: &[u8]) -> Result<()> {
    match row.first() {
        Some(&format) if format > NEWEST_FORMAT => Err(Problem::LaterFormat(format)),
        _ => Ok(()),
    }
}

/// For a caller that goes on without a malformed row, which is then reported.
pub fn decode<T: Row>(bytes: &[u8]) -> Option<T> {
    let row = try_decode(bytes);
    if row.is_none() {
        crate::problem::report_malformed(std::any::type_name::<T>());
    }
    row
}

/// `None` if the bytes are not such a row, in any released format.
fn try_decode<T: Row>(bytes: &[u8]) -> Option<T> {
    match bytes.split_first()? {
        #[cfg(feature = "next")]
        (&NEWEST_FORMAT, row) => next::decode(row),
        (VERSION..=SEVENTH, row) => whole(row),
        (3, row) => T::from_format_3(row),
        (2, row) => T::from_format_2(row),
        (1, row) => T::from_format_1(row),
        _ => None,
    }
}

/// Decodes the first fields of a row, which must be the same in every format.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (version, row) = bytes.split_first()?;
    (1..=SEVENTH).contains(version).then(|| postcard::take_from_bytes(row).ok())?
}

pub fn whole<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    tidewell_model::wire::whole(bytes).ok()
}
