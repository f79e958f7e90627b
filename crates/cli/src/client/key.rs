//! Idempotency keys.

use std::fmt::{self, Display};
use std::sync::{Arc, OnceLock};

use jiff::Timestamp;
use tidewell_model::used_keys::date_of;
use uuid::{NoContext, Uuid};

/// Its clones are the same key.
#[derive(Clone)]
pub struct Key {
    first: String,
    /// Empty only for one of the command's own making, until its first request has ended.
    settled: Arc<OnceLock<String>>,
    part: Option<String>,
}

/// It has the date of this machine's clock.
pub fn fresh_key() -> Key {
    Key { first: Uuid::now_v7().to_string(), settled: Arc::default(), part: None }
}

impl From<String> for Key {
    fn from(text: String) -> Self {
        Self { first: text.clone(), settled: Arc::new(text.into()), part: None }
    }
}

impl Key {
    /// The key for one of several requests. It has this one's date, so that a repeat which comes too late is refused.
    pub fn part(&self, name: String) -> Self {
        Self { part: Some(name), ..self.clone() }
    }

    /// False if it can no longer change.
    pub(super) fn redate(&self, date: Timestamp) -> bool {
        let date = uuid::Timestamp::from_unix(NoContext, date.as_second().unsigned_abs(), 0);
        self.settled.set(Uuid::new_v7(date).to_string()).is_ok()
    }

    /// Whether an earlier request may have had it.
    pub(super) fn is_known(&self) -> bool {
        self.settled.get().is_some()
    }

    pub(super) fn settle(&self) {
        self.settled.get_or_init(|| self.first.clone());
    }
}

impl Display for Key {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let whole = self.settled.get().unwrap_or(&self.first);
        let Some(part) = &self.part else { return out.write_str(whole) };
        let text = format!("{whole}/{part}");
        let Some(date) = date_of(whole) else { return out.write_str(&text) };
        let hash = *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("it has 32");
        write!(out, "{}", uuid::Builder::from_unix_timestamp_millis(date, &hash).into_uuid())
    }
}
