//! What a gateway asks of a shard for a consumer, and what it gets.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ChangeFeed, Track};
use crate::Text;
use crate::version::{SEVENTH, Version};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub prefix: Text,
    pub track: Track,
    /// The answer ends, at the latest, with the row or document that takes it past this weight.
    pub weight: usize,
    /// It is answered at once, without the leader having confirmed that it leads. So the answer has only rows of the log,
    /// which are committed, and a track that seems to lack nothing may yet do.
    pub is_hasty: bool,
    /// From version 7. They travel beside it, in [`crate::Message::ChangesIf`].
    #[serde(skip)]
    pub conditions: Option<Conditions>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// That of the settings which allowed the ask. A shard that has logged later ones goes by those.
    pub revision: u64,
    /// The name and id of a change feed that those must have.
    pub feed: (Text, u64),
    /// No answer weighs more.
    pub most_weight: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stride {
    Taken {
        records: Bytes,
        weight: usize,
        /// What the track has become, each with whether it lacks nothing. After a split it is several.
        tracks: Vec<(Track, bool)>,
    },
    /// The track is of a history or a change feed that the shard does not have. So the consumer may hold spaces of which
    /// nobody knows.
    Astray,
    /// To a hasty ask whose track does not simply go on in this copy's log. The copy may be behind.
    Unsure,
    /// The shortest stride has this weight, which the conditions do not allow.
    TooHeavy(usize),
}

/// A change feed, as a gateway knows it.
#[derive(Clone, Debug)]
pub struct Source {
    pub name: Text,
    pub feed: ChangeFeed,
    /// Of the settings that have it.
    pub revision: u64,
    /// The cluster's.
    pub version: Version,
}

impl Source {
    pub(super) fn has_conditions(&self) -> bool {
        self.version >= SEVENTH
    }

    pub(super) fn ask(&self, track: Track, weight: usize, most_weight: usize, is_hasty: bool) -> Ask {
        let conditions = self.has_conditions().then(|| Conditions {
            revision: self.revision,
            feed: (self.name.clone(), self.feed.id),
            most_weight,
        });
        Ask { prefix: self.feed.prefix.clone(), track, weight, is_hasty, conditions }
    }
}
