//! The version in which a shard writes its rows.
//!
//! A leader takes it from its map, and logs it before any row of it. So the next leader goes on in that version even
//! if its own map is behind, and one whose build lacks it does not lead.

use tidewell_model::storage::ReadError;
use tidewell_model::version::{FIRST, Version};

use crate::Context;
use crate::shard::Shard;

#[derive(Debug, thiserror::Error)]
pub enum CannotLead {
    #[error(transparent)]
    Disk(#[from] ReadError),
    #[error("the shard has version {0}")]
    Version(Version),
}

impl Shard {
    pub fn version(&self) -> Version {
        self.version
    }

    pub fn raise_version(&mut self, context: &mut Context<'_>, version: Version) {
        let is_new = self.version == FIRST;
        self.version = self.version.max(version);
        if is_new {
            self.note_giving_up(context);
        }
        for first in self.standing.split_points.clone().into_iter().chain([self.range.first]) {
            self.save_age_for(context, first);
        }
    }
}
