//! Versions: one number for all that nodes send and store. See `docs/upgrades.md`.
//!
//! A build understands a range of them, but writes only what the cluster's version has. So it runs beside the
//! release before it, until `tidewell cluster finalize` raises that.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Text;

/// Also the format in a data folder's label, and the first byte of the rows whose layout it brought.
pub type Version = u8;

/// That of a map or shard which names none. A cluster that has it is raised as soon as it runs on this release.
pub const FIRST: Version = 4;
/// What release 0.6.0 adds to messages and rows is used only from this one on.
pub const SIXTH: Version = 6;
/// What release 0.7.0 adds to messages and rows is used only from this one on.
pub const SEVENTH: Version = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    pub const OF_THIS_RELEASE: Self = Self { oldest: SIXTH, newest: SEVENTH };

    /// Those of the release that brings the next version.
    pub const fn next(self) -> Self {
        Self { oldest: self.newest, newest: self.newest + 1 }
    }

    pub fn contains(self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

impl Default for Versions {
    fn default() -> Self {
        Self::OF_THIS_RELEASE
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { write!(f, "{oldest}") } else { write!(f, "{oldest} to {newest}") }
    }
}

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// Such as `0.4.0`.
    pub release: Text,
    pub versions: Versions,
}
