//! The files in which a read has met a bad block. They outlast the repair of the copy, and a compaction that
//! meets one costs the whole state.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use super::Rocks;

/// Among the state's files, so that it outlasts a restart and is set aside with them.
const LIST: &str = "BAD_FILES";

pub(super) fn read_list(state: &Path) -> io::Result<BTreeSet<String>> {
    match fs::read(state.join(LIST)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).lines().map(String::from).collect()),
    }
}

impl Rocks {
    pub(super) fn note_bad_file(&self, error: &str) {
        let files = self.db.live_files().unwrap_or_default();
        let Some(file) = files.into_iter().find(|file| error.contains(&file.name)) else { return };
        let mut names = self.bad_files.lock();
        if names.insert(file.name) {
            let list = Vec::from_iter(names.iter().map(String::as_str)).join("\n");
            if let Err(error) = self.folder.write_into_state(LIST, &list) {
                tracing::error!(%error, "cannot note a damaged file");
            }
        }
    }

    /// One that is still in use.
    pub fn bad_file(&self) -> Option<String> {
        let mut names = self.bad_files.lock();
        if !names.is_empty()
            && let Ok(files) = self.db.live_files()
        {
            names.retain(|name| files.iter().any(|file| file.name == *name));
        }
        names.first().cloned()
    }
}
