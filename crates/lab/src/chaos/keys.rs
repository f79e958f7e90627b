//! The clients' idempotency keys. Each follows from its request's tag.

use std::sync::OnceLock;

use tidewell_model::UnixMs;
use uuid::Builder;

use crate::check::script::Tag;

/// The last is about where leaders raise their marks to.
const CLOCK_ERRORS_MS: [i64; 5] = [0, -30, 2_000, -2_000, -75_000];
const MS_PER_TAG: u64 = 10;

#[derive(Default)]
pub struct Keys {
    uuids_from: OnceLock<(Tag, UnixMs)>,
}

impl Keys {
    /// From this tag on, two in three are UUIDv7s. Nodes whose clocks are a day ahead would refuse those.
    pub fn mix_in_uuids(&self, first: Tag, now: UnixMs) {
        self.uuids_from.get_or_init(|| (first, now));
    }

    pub fn of(&self, tag: Tag) -> String {
        match self.uuids_from.get() {
            Some(&(first, start)) if tag >= first && !tag.is_multiple_of(3) => {
                let error = CLOCK_ERRORS_MS[tag as usize % CLOCK_ERRORS_MS.len()];
                let made_at = (start + u64::from(tag - first) * MS_PER_TAG).saturating_add_signed(error);
                let [_, _, _, _, _, _, rest @ ..] = u128::from(tag).to_be_bytes();
                Builder::from_unix_timestamp_millis(made_at, &rest).into_uuid().to_string()
            }
            _ => format!("tag-{tag}"),
        }
    }
}
