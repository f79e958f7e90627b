//! What a shard's leader tells the nodes that serve watches.
//!
//! A node has one *channel* to each leader, over which it is pushed the committed writes to the ids and
//! prefixes that it asked for. Pushes are numbered, so the node sees a gap; and it renews the channel
//! with a call that tells the last number, so it also sees a lost last push, or a lost leader.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::load::Versioned;
use crate::storage::HashRange;
use crate::wave::is_under;
use crate::{DocId, HashMap, Name, Seq, Text};

/// A channel ends with the leadership that opened it, and its id is not used again.
pub type ChannelId = u64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Target {
    Id(DocId),
    Prefix(Text),
}

impl Target {
    pub fn as_str(&self) -> &str {
        match self {
            Self::Id(id) => id,
            Self::Prefix(prefix) => prefix,
        }
    }

    pub fn is_derived(&self) -> bool {
        self.as_str().starts_with('@')
    }
}

/// What one commit wrote to a channel's targets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Push {
    pub channel: ChannelId,
    /// From 1 in each channel.
    pub number: u64,
    pub space: Name,
    pub seq: Seq,
    /// `None` is a deletion.
    pub docs: Vec<(DocId, Option<Versioned>)>,
    /// The stored derived values match the documents at this seq. If they do not, another push
    /// follows when they do, with or without writes.
    pub settled: bool,
}

/// From a half of a split that has missed none of the whole's writes: its spaces' pushes go on in a new channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuation {
    pub old: ChannelId,
    /// The last number of that one.
    pub pushed: u64,
    pub new: ChannelId,
    pub range: HashRange,
}

/// Where a channel stands. Every commit acknowledged before it was asked for has been pushed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub channel: ChannelId,
    pub pushed: u64,
    /// Its spaces in which some derived values wait for loads or for an executor, and may wait for ever.
    pub stale: Vec<Name>,
}

/// A map by target that also finds the targets that select an id.
#[derive(Debug)]
pub struct TargetMap<T> {
    ids: HashMap<DocId, T>,
    /// By length first, so that matching an id costs one look-up for each length in use.
    prefixes: BTreeMap<usize, BTreeMap<Text, T>>,
}

impl<T> Default for TargetMap<T> {
    fn default() -> Self {
        Self { ids: HashMap::default(), prefixes: BTreeMap::new() }
    }
}

impl<T: Default> TargetMap<T> {
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty() && self.prefixes.is_empty()
    }

    pub fn entry(&mut self, target: &Target) -> &mut T {
        match target {
            Target::Id(id) => self.ids.entry(id.clone()).or_default(),
            Target::Prefix(prefix) => {
                self.prefixes.entry(prefix.len()).or_default().entry(prefix.clone()).or_default()
            }
        }
    }

    pub fn remove(&mut self, target: &Target) {
        match target {
            Target::Id(id) => drop(self.ids.remove(id)),
            Target::Prefix(prefix) => {
                if let Some(of_length) = self.prefixes.get_mut(&prefix.len())
                    && of_length.remove(prefix).is_some()
                    && of_length.is_empty()
                {
                    self.prefixes.remove(&prefix.len());
                }
            }
        }
    }

    pub fn selecting<'a>(&'a self, id: &'a str) -> impl Iterator<Item = &'a T> {
        let prefixes = self
            .prefixes
            .range(..=id.len())
            .filter_map(|(&length, of_length)| of_length.get_key_value(id.get(..length)?))
            .filter(|(prefix, _)| is_under(id, prefix));
        self.ids.get(id).into_iter().chain(prefixes.map(|(_, value)| value))
    }
}
