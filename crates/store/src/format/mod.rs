//! The stored format. `docs/storage-format.md` describes it, and a golden test pins its bytes.

mod header;
mod keys;
mod reader;
pub mod rows;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use header::Header;
pub use keys::{Family, KeyPart, SpacePrefix, name_in, number_in, pair_in, space_of_header_key, successor};
pub use reader::{Reader, Span};

/// The first byte of every row.
const VERSION: u8 = 1;

pub fn encode<T: Serialize>(row: &T) -> Bytes {
    let mut bytes = Vec::with_capacity(1 + encoded_size(row));
    encode_into(&mut bytes, row);
    bytes.into()
}

pub fn encode_into<T: Serialize>(bytes: &mut Vec<u8>, row: &T) {
    postcard::to_io(&(VERSION, row), bytes).expect("rows encode");
}

pub fn encoded_size<T: Serialize>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("rows encode")
}

/// `None` if the bytes are not such a row, in this version.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode_start(bytes).and_then(|(row, rest)| rest.is_empty().then_some(row))
}

/// Decodes the first fields of a row.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()
}
