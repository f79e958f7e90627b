//! The spaces that a deletion or a restore has closed.

mod deletions;
mod restores;

use tidewell_model::Name;

use self::deletions::Deletions;
use self::restores::Restores;
use crate::format::Header;

#[derive(Debug, Default)]
pub(super) struct Life {
    deletions: Deletions,
    restores: Restores,
}

impl Life {
    pub fn restores(&self) -> &Restores {
        &self.restores
    }

    pub fn is_closed(&self, space: &Name) -> bool {
        self.deletions.is_under_way(space) || self.restores.has_closed(space)
    }

    pub fn has_deletion_under_way(&self) -> bool {
        self.deletions.any_is_under_way()
    }

    pub fn track(&mut self, space: &Name, old: &Header, new: &Header) {
        if old.is_being_deleted() != new.is_being_deleted() {
            self.deletions.track(space, new.is_being_deleted());
        }
        let (old, new) = (&old.cold.life, &new.cold.life);
        if old.deletion.is_none() && new.deletion.is_some() {
            self.deletions.note_tombstone(space);
        }
        if old.restoring != new.restoring {
            self.restores.track(space, new.restoring);
        }
    }
}
