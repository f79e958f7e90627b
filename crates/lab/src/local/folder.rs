//! Whole data folders: listed, emptied and copied.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use walkdir::WalkDir;

/// Every file under a folder with its length, in order. Those that vanish meanwhile are left out.
pub fn files(folder: &Path) -> Vec<(PathBuf, u64)> {
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.filter_map(|file| Some((file.path().to_owned(), file.metadata().ok()?.len()))).collect()
}

/// Leaves the folder itself, which may be a mount point.
pub fn empty(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    Ok(())
}

/// Makes `to` hold just what `from` holds.
pub fn mirror(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    let status = Command::new("cp").arg("-a").arg(from.join(".")).arg(to).status()?;
    anyhow::ensure!(status.success(), "copying {} to {} failed", from.display(), to.display());
    Ok(())
}
