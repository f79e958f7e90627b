//! The row by which a late step of a restore of one space is known.

use serde::{Deserialize, Serialize};
use tidewell_model::Seq;
use tidewell_model::storage::Table::Data;

use super::{Family, Row};
use crate::part;

/// From version 7.
pub const LAST_RESTORE: Family<(), LastRestore, part::Restore> =
    Family::new(Data, b'J', "record of a restore");

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LastRestore {
    pub run: u64,
    pub closed_at: Seq,
    /// The number of its latest step.
    pub step: u64,
}

impl Row for LastRestore {}
