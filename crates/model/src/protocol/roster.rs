//! Listing a cluster's spaces. Each lane of each shard's leader gives its best, and the asker merges them.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{Name, SpaceHash, Text};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub prefix: Text,
    pub after: Option<Name>,
    pub only_failing: bool,
    /// In place of the spaces in use, those with a record of usage, though they may have been deleted.
    pub with_usage: bool,
    /// Failing spaces come first, by their failures, and then the busiest. Otherwise all go by name.
    pub by_attention: bool,
    pub limit: u32,
}

impl Filter {
    /// Sorts the spaces, and keeps one more than the limit, to show whether there are more.
    pub fn keep_best(&self, spaces: &mut Vec<Listed>) {
        spaces.sort_by(|one, other| {
            let rank = |it: &Listed| {
                self.by_attention.then_some(Reverse((it.may_fail, it.failures, it.events_in_1000_s)))
            };
            rank(one).cmp(&rank(other)).then_with(|| one.name.cmp(&other.name))
        });
        spaces.dedup_by(|one, other| one.name == other.name);
        spaces.truncate(self.limit as usize + 1);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub name: Name,
    /// It has failures, or they have yet to be counted.
    pub may_fail: bool,
    /// With its failed queries. It travels beside the list, from version 6.
    #[serde(skip)]
    pub failures: u64,
    /// At the rate of the last few seconds.
    pub events_in_1000_s: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Surveyed {
    pub spaces: Vec<Listed>,
    /// The shard's last hash, and how many lanes its leader has.
    pub layout: (SpaceHash, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    pub bytes: u64,
    /// Those that are listed, and the derived values that hold an error.
    pub failures: u64,
    pub failed_queries: u64,
    pub pending_events: u64,
    pub is_being_deleted: bool,
}
