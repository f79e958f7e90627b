//! Idempotency keys.

use std::fmt::{self, Display};
use std::sync::{Arc, OnceLock};

use jiff::Timestamp;
use uuid::{NoContext, Uuid};

/// Its clones are the same key.
#[derive(Clone)]
pub struct Key {
    first: String,
    /// Empty only for one of the command's own making, until its first request has ended.
    settled: Arc<OnceLock<String>>,
}

/// It has the date of this machine's clock.
pub fn fresh_key() -> Key {
    Key { first: Uuid::now_v7().to_string(), settled: Arc::default() }
}

impl From<String> for Key {
    fn from(text: String) -> Self {
        Self { first: text.clone(), settled: Arc::new(text.into()) }
    }
}

impl Key {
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
        out.write_str(self.settled.get().unwrap_or(&self.first))
    }
}
