//! Requests that do many things in one space at once. From version 6.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Cause, EventErrorCode, Json, Name, Seq, Text, User};

/// Events that are accepted in their order, all or none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub events: Vec<Batched>,
    pub user: User,
    /// That of the whole request.
    pub key: Option<Text>,
    pub cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batched {
    pub program: Name,
    pub stream: Name,
    pub payload: Json,
    pub key: Option<Text>,
}

impl Batch {
    pub fn is_repeatable(&self) -> bool {
        self.key.is_some() || self.events.iter().all(|it| it.key.is_some())
    }
}

/// One step in working through a space's failures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clearing {
    pub remedy: Remedy,
    pub program: Option<Name>,
    pub code: Option<EventErrorCode>,
    /// `None` begins with all that are listed.
    pub rest: Option<Rest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remedy {
    Retry,
    Dismiss,
}

/// The numbers of the failures that are left. One that fails again gets a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rest {
    pub after: u64,
    pub through: u64,
}

impl Display for Rest {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", self.after, self.through)
    }
}

impl FromStr for Rest {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (after, through) = text.split_once('-').unwrap_or_default();
        Ok(Self { after: after.parse()?, through: through.parse()? })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cleared {
    pub seq: Seq,
    pub done: u32,
    /// Those that would be refused by themselves, or cannot be read. They stay listed.
    pub skipped: u32,
    pub rest: Option<Rest>,
}
