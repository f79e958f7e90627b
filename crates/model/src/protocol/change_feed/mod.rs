//! Change feeds: every committed change to the spaces under a prefix, for consumers outside the cluster.
//!
//! While a cluster has any, each shard keeps a **change log** of [`records`]. A consumer's [`Cursor`] has a [`Track`] for
//! each log, and the cluster keeps nothing about it. A [`Reading`] takes a cursor one page further.
//! These have nothing to do with [`crate::feed`], which a leader pushes to an executor. See `journal/change-feeds.md`.

mod ask;
mod cursor;
mod ends;
mod opening;
mod reading;
pub mod records;
mod track;
mod written;

use serde::{Deserialize, Serialize};

pub use self::ask::{Ask, Conditions, Source, Stride};
pub use self::cursor::{Cursor, Portion};
pub use self::opening::Opening;
pub use self::reading::{Page, Reading, Ticket};
pub use self::track::{Begun, Given, MOST_STRETCHES, Position, Stretch, Track};
use crate::settings::{Setting, Settings, Topic};
use crate::{Millis, Text};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeFeed {
    /// Tells it from earlier ones of its name, since nothing was logged between them.
    pub id: u64,
    /// Of the spaces' names.
    pub prefix: Text,
    pub keep: Millis,
}

impl Setting for ChangeFeed {
    const TOPIC: Topic = Topic::Feeds;
}

/// Only the cluster's own spaces have names that start with a dot.
pub fn covers(prefix: &str, space: &str) -> bool {
    space.starts_with(prefix) && !space.starts_with('.')
}

/// What the settings of one revision ask of each change log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub revision: u64,
    /// The longest of all change feeds'. `None` if there is none.
    pub keep: Option<Millis>,
}

impl Terms {
    pub fn of(settings: &Settings) -> Self {
        Self {
            revision: settings.revision,
            keep: settings.all().map(|(_, it): (_, ChangeFeed)| it.keep).max(),
        }
    }

    pub fn or_later(self, other: Self) -> Self {
        if other.revision > self.revision { other } else { self }
    }
}
