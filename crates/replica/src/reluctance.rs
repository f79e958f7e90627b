//! How little a node wants to lead.

use serde::{Deserialize, Serialize};

/// A node that is reluctant at all is handed a group only by a leader that cannot go on, and is worse off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reluctance {
    Willing,
    /// It has lagged, or its disk has, but it could lead.
    Slow,
    /// Its engine has lately taken no writes.
    Full,
    /// It stops, or cannot serve.
    Unable,
}

impl Reluctance {
    pub(crate) fn is_willing(self) -> bool {
        self == Self::Willing
    }
}
