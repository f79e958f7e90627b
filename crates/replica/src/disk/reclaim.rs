//! Gives deleted files' space back a little at a time.
//!
//! A compaction or the end of a repair deletes gigabytes at once. The file system frees them at once too, and
//! the log's syncs wait behind that, most of all on a disk that discards. Neither library lets us pace it. But a
//! deleted file keeps its blocks while it is open, so this holds each large file, and shortens it once it is deleted.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::PathBuf;
use std::thread::JoinHandle;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};

const STEP_BYTES: u64 = 2 << 20;
const REST: Duration = Duration::from_millis(4);
/// Beyond this much that waits, there are no rests: about what one compaction of the first level deletes.
const MOST_WAITING_BYTES: u64 = 4 << 30;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Ends with its owner, and then lets go of all files.
pub struct Reclaimer {
    stop: Option<Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Reclaimer {
    /// `on_look` runs on its thread every few seconds, once the files that were deleted have been given back.
    /// It returns the free disk. Little of that cannot wait, so then no file is held.
    pub fn start(folder: PathBuf, on_look: impl Fn() -> u64 + Send + 'static) -> io::Result<Self> {
        let (stop, stopped) = crossbeam_channel::bounded(0);
        let thread = std::thread::Builder::new()
            .name("reclaim".into())
            .spawn(move || run(folder, &stopped, on_look))?;
        Ok(Self { stop: Some(stop), thread: Some(thread) })
    }
}

impl Drop for Reclaimer {
    fn drop(&mut self) {
        self.stop = None;
        self.thread.take().map(JoinHandle::join);
    }
}

fn run(folder: PathBuf, stopped: &Receiver<()>, on_look: impl Fn() -> u64) {
    let mut files = Files { folder, ..Files::default() };
    let rests = |span| stopped.recv_timeout(span) == Err(RecvTimeoutError::Timeout);
    while rests(LOOK_EVERY) {
        // A failure only means that a file is freed at once.
        files.look().ok();
        while let Some(waiting) = files.shorten() {
            if waiting < MOST_WAITING_BYTES && !rests(REST) {
                return;
            }
        }
        if on_look() < MOST_WAITING_BYTES {
            files.held.clear();
        }
    }
}

#[derive(Default)]
struct Files {
    folder: PathBuf,
    /// By inode, since a file may be renamed.
    held: BTreeMap<u64, File>,
    /// With their lengths.
    deleted: Vec<(File, u64)>,
}

impl Files {
    fn look(&mut self) -> io::Result<()> {
        let mut gone = std::mem::take(&mut self.held);
        for entry in fs::read_dir(&self.folder)?.flatten() {
            let open = || {
                let is_large = entry.metadata().ok()?.len() > STEP_BYTES;
                is_large.then(|| File::options().write(true).open(entry.path()).ok())?
            };
            self.held.extend(gone.remove(&entry.ino()).or_else(open).map(|file| (entry.ino(), file)));
        }
        if !gone.is_empty() {
            // A power loss must not bring back the name of a shortened file, which would pass for damage.
            File::open(&self.folder)?.sync_all()?;
        }
        for file in gone.into_values() {
            let about = file.metadata()?;
            // One that was moved, or that someone has linked to, is still in use.
            if about.nlink() == 0 {
                self.deleted.push((file, about.len()));
            }
        }
        Ok(())
    }

    /// Takes one step, and returns the bytes that still wait.
    fn shorten(&mut self) -> Option<u64> {
        let (file, bytes) = self.deleted.pop()?;
        let left = bytes.saturating_sub(STEP_BYTES);
        if left > 0 && file.set_len(left).is_ok() {
            self.deleted.push((file, left));
        }
        Some(self.deleted.iter().map(|(_, bytes)| bytes).sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_that_has_no_name_left_is_shortened() {
        let (folder, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (inside, outside) = (|name| folder.path().join(name), |name| elsewhere.path().join(name));
        let content = vec![7; 3 * STEP_BYTES as usize];
        for name in ["kept", "renamed", "moved", "linked", "deleted"] {
            fs::write(inside(name), &content).unwrap();
        }
        let mut files = Files { folder: folder.path().into(), ..Files::default() };
        files.look().unwrap();

        fs::rename(inside("renamed"), inside("new name")).unwrap();
        fs::rename(inside("moved"), outside("moved")).unwrap();
        fs::hard_link(inside("linked"), outside("linked")).unwrap();
        ["linked", "deleted"].into_iter().for_each(|name| fs::remove_file(inside(name)).unwrap());
        files.look().unwrap();

        assert_eq!(Vec::from_iter(std::iter::from_fn(|| files.shorten())), [2 * STEP_BYTES, STEP_BYTES, 0]);
        for path in [inside("kept"), inside("new name"), outside("moved"), outside("linked")] {
            assert!(fs::read(&path).unwrap() == content, "{path:?} has changed");
        }
        assert_eq!(files.held.len(), 2);
    }
}
