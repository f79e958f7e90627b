//! The log or the state may lie on a volume of its own, as a mount point or through a link.
//!
//! While that is not mounted, the part is some other folder, which would pass for a new or an old one. So the volume has a
//! mark, and a note beside the part says so.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use walkdir::WalkDir;

/// A new file system has this.
const LOST_AND_FOUND: &str = "lost+found";
const MARK: &str = "MOUNTED";

fn note_of(part: &Path) -> PathBuf {
    part.with_extension("VOLUME")
}

pub(super) fn is_apart(part: &Path) -> bool {
    let status = statx(CWD, part, AtFlags::empty(), StatxFlags::empty());
    part.is_symlink() || status.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

fn contents(part: &Path) -> impl Iterator<Item = walkdir::Result<walkdir::DirEntry>> {
    WalkDir::new(part).min_depth(1).into_iter().filter_entry(|it| it.file_name() != LOST_AND_FOUND)
}

pub(super) fn is_blank(part: &Path) -> bool {
    is_apart(part) && contents(part).next().is_none()
}

/// For a part that has been opened. Says whether the data folder is to be synced.
pub(super) fn note(part: &Path) -> io::Result<bool> {
    match (is_apart(part), note_of(part).exists()) {
        (true, false) => {
            File::create(part.join(MARK))?;
            File::open(part)?.sync_all()?;
            File::create(note_of(part)).map(|_| true)
        }
        // It has its mark, so it has been moved here.
        (false, true) => fs::remove_file(note_of(part)).map(|()| true),
        _ => Ok(false),
    }
}

pub(super) fn check_is_mounted(part: &Path) -> io::Result<()> {
    let note = note_of(part);
    if note.exists() && !part.join(MARK).exists() {
        let (part, note) = (part.display(), note.display());
        return Err(io::Error::other(format!(
            "{part} was on a volume of its own, which is not there: mount that, or remove {note} if it is lost"
        )));
    }
    Ok(())
}

/// Moves one of its files.
pub(super) fn move_file(part: &Path, name: &str, to: &Path) -> io::Result<()> {
    if !is_apart(part) {
        return fs::rename(part.join(name), to.join(name));
    }
    fs::copy(part.join(name), to.join(name))?;
    rustix::fs::syncfs(File::open(to)?)?;
    fs::remove_file(part.join(name))
}

/// Moves its files to another volume, since the part itself cannot be moved. Nothing is deleted before all are there.
pub(super) fn move_out(part: &Path, to: &Path) -> io::Result<()> {
    let entries = contents(part).collect::<Result<Vec<_>, _>>()?;
    fs::create_dir(to)?;
    copy(&entries, part, to)?;
    if note_of(part).exists() {
        fs::remove_file(note_of(part))?;
        part.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())?;
    }
    for entry in entries.iter().rev() {
        if entry.file_type().is_dir() {
            fs::remove_dir(entry.path())
        } else {
            fs::remove_file(entry.path())
        }?;
    }
    File::open(part)?.sync_all()
}

/// Fills a part that has been moved out. It does not open without the file `last`, which therefore comes once the rest is synced.
pub(super) fn copy_in(from: &Path, part: &Path, last: &str) -> io::Result<()> {
    let entries = contents(from).collect::<Result<Vec<_>, _>>()?;
    let (last, rest): (Vec<_>, _) = entries.into_iter().partition(|it| it.path() == from.join(last));
    copy(&rest, from, part).and_then(|()| copy(&last, from, part))
}

fn copy(entries: &[walkdir::DirEntry], from: &Path, to: &Path) -> io::Result<()> {
    for entry in entries {
        let place = to.join(entry.path().strip_prefix(from).expect("it was found there"));
        match entry.file_type().is_dir() {
            true => fs::create_dir(place)?,
            false => drop(fs::copy(entry.path(), place)?),
        }
    }
    Ok(rustix::fs::syncfs(File::open(to)?)?)
}
