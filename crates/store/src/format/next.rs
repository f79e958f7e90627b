//! The row that the build in `lab/next` changes: in its version, a document begins with a checksum.

use std::sync::Once;

use serde::Serialize;
use tidewell_model::version::Version;
use xxhash_rust::xxh3::xxh3_64;

use super::rows::DOCS;
use super::{Family, NEWEST_FORMAT, Row, whole};

/// `None` if the row is to be written as before.
pub fn encode<K, R, O>(version: Version, family: &Family<K, R, O>, row: &impl Serialize) -> Option<Vec<u8>> {
    (version >= NEWEST_FORMAT && (family.table, family.tag) == (DOCS.table, DOCS.tag)).then(|| {
        let body = &super::encode(row)[1..];
        [&[NEWEST_FORMAT][..], &xxh3_64(body).to_le_bytes(), body].concat()
    })
}

pub fn decode<T: Row>(row: &[u8]) -> Option<T> {
    static TOLD: Once = Once::new();
    TOLD.call_once(|| tracing::info!("read a row of the next version"));
    let (checksum, body) = row.split_first_chunk()?;
    whole(body).filter(|_| xxh3_64(body).to_le_bytes() == *checksum)
}
