//! How a header is stored: a hot row that every write rewrites, and a row for each cold part that is not its default.
//!
//! No rule says what it has changed. [`Header::store`] finds that out, so none can forget to.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::header::{ExpiryPart, Header, HotPart, HttpPart, LifePart, SchedulePart, SetupPart, TroublePart};
use super::usage::UsagePart;
use super::{Row, VERSION, check_format, encode, try_decode};
use crate::problem::{Problem, Result, absent_if_malformed};

pub const MALFORMED_HEADER: Problem = Problem::Malformed("header of a space");

/// A bit for each cold part that has a row, by its tag. Bit 0 is unset until the header is first stored in parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredParts(u8);

impl StoredParts {
    fn has(self, tag: u8) -> bool {
        self.0 & (1 << tag) != 0
    }
}

pub(super) fn decode_part<T: Row>(row: &[u8]) -> Result<T> {
    check_format(row)?;
    try_decode(row).ok_or(MALFORMED_HEADER)
}

pub fn salvage_part<T: Row + Default>(row: Option<Bytes>) -> Result<T> {
    Ok(absent_if_malformed(row.map(|row| decode_part(&row)).transpose())?.unwrap_or_default())
}

macro_rules! cold_parts {
    ($($tag:literal $part:ident: $type:ty),*) => {
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct ColdParts {
            $(pub $part: $type),*
        }

        $(impl Row for $type {})*

        impl ColdParts {
            fn load(stored: StoredParts, mut get: impl FnMut(u8) -> Result<Option<Bytes>>) -> Result<Self> {
                Ok(Self {$($part: match stored.has($tag) {
                    true => decode_part(&get($tag)?.ok_or(MALFORMED_HEADER)?)?,
                    false => Default::default(),
                }),*})
            }

            /// Takes a default for each part that is absent or malformed.
            pub fn salvage(mut get: impl FnMut(u8) -> Result<Option<Bytes>>) -> Result<Self> {
                Ok(Self {$($part: salvage_part(get($tag)?)?),*})
            }

            fn store(&self, old: &Header, mut write: impl FnMut(u8, Option<Bytes>)) -> StoredParts {
                StoredParts(1 $(| {
                    let has_row = self.$part != Default::default();
                    if has_row != old.stored.has($tag) || (has_row && self.$part != old.cold.$part) {
                        write($tag, has_row.then(|| encode(&self.$part)));
                    }
                    u8::from(has_row) << $tag
                })*)
            }
        }
    };
}

cold_parts!(1 life: LifePart, 2 setup: SetupPart, 3 expiry: ExpiryPart, 4 schedule: SchedulePart, 5 http: HttpPart, 6 trouble: TroublePart, 7 usage: UsagePart);

impl Row for HotPart {}

impl Header {
    /// `get` is asked only for the rows that the hot one lists, so a lost row is never taken for a default.
    pub fn load(hot_row: &[u8], get: impl FnMut(u8) -> Result<Option<Bytes>>) -> Result<Self> {
        if hot_row.first() != Some(&VERSION) {
            return decode_part(hot_row);
        }
        let hot: HotPart = decode_part(hot_row)?;
        Ok(Self::new(hot, ColdParts::load(hot.stored, get)?))
    }

    pub fn new(hot: HotPart, cold: ColdParts) -> Self {
        Self { hot, cold: CopyOnWrite(Arc::new(cold)) }
    }

    /// Writes or deletes the cold rows that differ from those of `old`, and returns the hot row that lists them.
    pub fn store(&mut self, old: &Self, write: impl FnMut(u8, Option<Bytes>)) -> &HotPart {
        let is_stored = old.stored.has(0) && self.shares_cold_with(old);
        self.hot.stored = if is_stored { old.stored } else { self.cold.store(old, write) };
        &self.hot
    }

    /// If so, no cold part differs.
    pub fn shares_cold_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.cold.0, &other.cold.0)
    }
}

impl Deref for Header {
    type Target = HotPart;

    fn deref(&self) -> &HotPart {
        &self.hot
    }
}

impl DerefMut for Header {
    fn deref_mut(&mut self) -> &mut HotPart {
        &mut self.hot
    }
}

/// Its clones share one value, and are equal without a look at it, until one of them is borrowed for a change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyOnWrite<T>(Arc<T>);

impl<T> Deref for CopyOnWrite<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone> DerefMut for CopyOnWrite<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}
