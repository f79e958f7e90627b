//! Layers that an interrupted command began. If they fill the place, no later point comes to sweep them.
//!
//! Their command may only be paused. So whoever deletes them first leaves a note, and then looks for a new point,
//! while whoever writes a point then looks for a new note. One of the two sees the other.

use std::collections::BTreeSet;

use anyhow::Result;

use super::layers;
use super::points::{self, Point};
use crate::commands::backups::archive::Archive;
use crate::commands::backups::cut::new_id;

const FOLDER: &str = "cleared";

/// The notes that were there before this command began a layer, and its own.
pub struct Notes(BTreeSet<String>);

impl Notes {
    pub fn read(archive: &Archive) -> Result<Self> {
        Ok(Self(archive.list(FOLDER)?.into_keys().collect()))
    }

    /// Whether another command may have deleted this one's new layers.
    pub fn show_a_rival(&self, archive: &Archive) -> Result<bool> {
        Ok(!Self::read(archive)?.0.is_subset(&self.0))
    }

    /// Deletes what was begun for the points after `last` or as a merge beside `base`, but for one's `own` merge.
    pub fn clear(
        &mut self,
        archive: &Archive,
        last: u64,
        base: Option<&Point>,
        own: Option<&str>,
    ) -> Result<()> {
        let is_listed = |name: &str| base.is_some_and(|it| it.layers.iter().any(|layer| layer.name == name));
        let mut left = archive.folders_from(layers::FOLDER, &layers::start_of_names(last + 1))?;
        left.retain(|name| layers::first_point_of(name) > Some(last));
        if let Some(merging) = base.and_then(|it| it.merging.as_ref())
            && archive.has_folder(layers::FOLDER, merging)?
        {
            left.insert(merging.clone());
        }
        left.retain(|name| own != Some(name) && !is_listed(name));
        let is_overtaken = || anyhow::Ok(points::numbers(archive)?.last() > Some(&last));
        if left.is_empty() || is_overtaken()? {
            return Ok(());
        }
        let note = format!("{FOLDER}/{:016x}", new_id());
        self.0.insert(note.clone());
        archive.touch(&note)?;
        if is_overtaken()? {
            return Ok(());
        }
        left.iter().try_for_each(|name| archive.delete_folder(layers::FOLDER, name))
    }
}
