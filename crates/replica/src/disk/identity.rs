//! Telling a data folder from a copy of it.
//!
//! The original may have been left on a running machine, where its marker still proves it. Only the other voters' record
//! of the copy's ticket stops it from serving again, so the copy must not recover without any of them.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use super::folder::LOG;
use super::{DataFolder, OpenError};

const IDENTITY: &str = "IDENTITY";

impl DataFolder {
    /// Whether its files have been copied since [`Self::note_identity`]. A folder without that note gets one.
    pub fn is_copied(&self) -> Result<bool, OpenError> {
        match self.read_file(IDENTITY) {
            Ok(Some(noted)) => Ok(noted != self.identity()?.as_bytes()),
            Ok(None) => self.note_identity().map(|()| false),
            Err(OpenError::Corrupt(_)) => Ok(true),
            Err(error) => Err(error),
        }
    }

    pub fn note_identity(&self) -> Result<(), OpenError> {
        Ok(self.replace(IDENTITY, self.identity()?.as_bytes())?)
    }

    /// It then counts as a copy, which may be old.
    pub(super) fn void_identity(&self) -> Result<(), OpenError> {
        Ok(self.replace(IDENTITY, &[])?)
    }

    /// Reboots, renames and other mounts keep it. Some file systems have no time of birth.
    fn identity(&self) -> Result<String, OpenError> {
        let log = fs::metadata(self.path().join(LOG))?;
        let born = log.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        Ok(format!("{} {}\n", log.ino(), born.unwrap_or_default().as_nanos()))
    }
}
