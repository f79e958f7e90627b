//! Gives deleted files' space back a little at a time.
//!
//! A compaction or the end of a repair deletes gigabytes at once. The file system frees them at once too, and
//! the log's syncs wait behind that, most of all on a disk that discards. Neither library lets us pace it. But a
//! deleted file keeps its blocks while it is open, so this holds each large file, and shortens it once it is deleted.
//!
//! While the disk has room, it gives back just as much as the folder's files grow. New files then get the pages of
//! memory that the old ones leave. A virtual machine would hand those to its host, and pay dearly to get them back.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};

const STEP_BYTES: u64 = 2 << 20;
const REST: Duration = Duration::from_millis(4);
/// Beyond this much that waits, there are no rests: about what one compaction of the first level deletes.
const MOST_WAITING_BYTES: u64 = 4 << 30;
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The longest that a deleted file of rows waits for others to grow: more than the time between two compactions.
pub const LINGER: Duration = Duration::from_secs(90);
const LOOK_WHILE_LINGERING: Duration = Duration::from_millis(200);
/// A file of rows is written once. One that has not changed for so long is not asked for its length again.
const FINISHED_AFTER: Duration = Duration::from_secs(10);
const LEAST_FREE_TO_LINGER: u64 = 3 * MOST_WAITING_BYTES;

/// Ends with its owner, and then lets go of all files.
pub struct Reclaimer {
    stop: Option<Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Reclaimer {
    /// `on_look` runs on its thread every few seconds, and more often while files grow. It returns the free disk.
    /// Little of that cannot wait, so then no file is held.
    pub fn start(
        folder: PathBuf,
        linger: Duration,
        on_look: impl Fn() -> u64 + Send + 'static,
    ) -> io::Result<Self> {
        let (stop, stopped) = crossbeam_channel::bounded(0);
        let thread = std::thread::Builder::new()
            .name("reclaim".into())
            .spawn(move || run(folder, linger, &stopped, on_look))?;
        Ok(Self { stop: Some(stop), thread: Some(thread) })
    }
}

impl Drop for Reclaimer {
    fn drop(&mut self) {
        self.stop = None;
        self.thread.take().map(JoinHandle::join);
    }
}

fn run(folder: PathBuf, linger: Duration, stopped: &Receiver<()>, on_look: impl Fn() -> u64) {
    let (mut files, mut free) = (Files { folder, ..Files::default() }, 0);
    let rests = |span| stopped.recv_timeout(span) == Err(RecvTimeoutError::Timeout);
    while rests(if files.deleted.is_empty() && !files.are_changing {
        LOOK_EVERY
    } else {
        LOOK_WHILE_LINGERING
    }) {
        // A failure only means that a file is freed at once.
        files.look().ok();
        let linger = if free < LEAST_FREE_TO_LINGER { Duration::ZERO } else { linger };
        while files.has_step_due(linger) {
            files.shorten();
            if files.waiting_bytes() < MOST_WAITING_BYTES && !rests(REST) {
                return;
            }
        }
        free = on_look();
        if free < MOST_WAITING_BYTES {
            files.held.clear();
        }
    }
}

#[derive(Default)]
struct Files {
    folder: PathBuf,
    /// With their lengths. By inode, since a file may be renamed.
    held: BTreeMap<u64, (File, u64)>,
    /// With their lengths. Their names are never used again.
    finished: HashMap<OsString, u64>,
    /// With their lengths, and oldest first.
    deleted: VecDeque<(File, u64, Instant)>,
    /// By how much the held files have grown, beyond what has been given back for it.
    owed_bytes: u64,
    /// What the folder held at the last look, and whether that was news.
    bytes: u64,
    are_changing: bool,
}

impl Files {
    fn look(&mut self) -> io::Result<()> {
        let (mut gone, before) = (std::mem::take(&mut self.held), std::mem::take(&mut self.bytes));
        let mut finished = std::mem::take(&mut self.finished);
        for entry in fs::read_dir(&self.folder)?.flatten() {
            // A new file has two names for a moment.
            if self.held.contains_key(&entry.ino()) {
                continue;
            }
            let known = finished.remove(&entry.file_name());
            let bytes = self.length_of(&entry, known);
            self.bytes += bytes;
            let open =
                || (bytes > STEP_BYTES).then(|| File::options().write(true).open(entry.path()).ok())?;
            if let Some((file, before)) = gone.remove(&entry.ino()).or_else(|| Some((open()?, 0))) {
                self.owed_bytes += bytes.saturating_sub(before);
                self.held.insert(entry.ino(), (file, bytes));
            }
        }
        self.are_changing = self.bytes != before;
        self.owed_bytes = self.owed_bytes.min(self.waiting_bytes());
        if !gone.is_empty() {
            // A power loss must not bring back the name of a shortened file, which would pass for damage.
            File::open(&self.folder)?.sync_all()?;
        }
        for (file, _) in gone.into_values() {
            let about = file.metadata()?;
            // One that was moved, or that someone has linked to, is still in use.
            if about.nlink() == 0 {
                self.deleted.push_back((file, about.len(), Instant::now()));
            }
        }
        Ok(())
    }

    fn length_of(&mut self, entry: &fs::DirEntry, known: Option<u64>) -> u64 {
        let name = entry.file_name();
        let ask = || {
            let about = entry.metadata().ok()?;
            let is_old = about.modified().is_ok_and(|at| at.elapsed().is_ok_and(|age| age > FINISHED_AFTER));
            Some((about.len(), is_old && Path::new(&name).extension().is_some_and(|it| it == "sst")))
        };
        let (bytes, is_finished) = known.map(|bytes| (bytes, true)).or_else(ask).unwrap_or_default();
        self.finished.extend(is_finished.then_some((name, bytes)));
        bytes
    }

    fn waiting_bytes(&self) -> u64 {
        self.deleted.iter().map(|(_, bytes, _)| bytes).sum()
    }

    fn has_step_due(&self, linger: Duration) -> bool {
        self.deleted.front().is_some_and(|&(_, bytes, since)| {
            self.owed_bytes >= bytes.min(STEP_BYTES)
                || since.elapsed() >= linger
                || self.waiting_bytes() >= MOST_WAITING_BYTES
        })
    }

    fn shorten(&mut self) {
        let Some((file, bytes, since)) = self.deleted.pop_front() else { return };
        let left = bytes.saturating_sub(STEP_BYTES);
        self.owed_bytes = self.owed_bytes.saturating_sub(bytes - left);
        if left > 0 && file.set_len(left).is_ok() {
            self.deleted.push_front((file, left, since));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deleted_file_shrinks_as_others_grow_and_goes_anyway_once_it_has_lingered() {
        let folder = tempfile::tempdir().unwrap();
        let resize = |name, steps: u64| {
            File::create(folder.path().join(name)).unwrap().set_len(steps * STEP_BYTES).unwrap()
        };
        let mut files = Files { folder: folder.path().into(), ..Files::default() };
        let mut steps_left = |linger| {
            files.look().unwrap();
            while files.has_step_due(linger) {
                files.shorten();
            }
            files.waiting_bytes() / STEP_BYTES
        };
        resize("old", 10);
        assert_eq!(steps_left(Duration::MAX), 0);
        fs::remove_file(folder.path().join("old")).unwrap();
        assert_eq!(steps_left(Duration::MAX), 10);
        resize("new", 2);
        assert_eq!(steps_left(Duration::MAX), 8);
        resize("new", 5);
        fs::hard_link(folder.path().join("new"), folder.path().join("link")).unwrap();
        assert_eq!([Duration::MAX, Duration::MAX, Duration::ZERO].map(steps_left), [5, 5, 0]);
    }

    #[test]
    fn a_finished_file_is_remembered_while_it_lasts_and_then_shortened_like_any_other() {
        let folder = tempfile::tempdir().unwrap();
        for name in ["1.sst", "2.raftlog"] {
            let file = File::create(folder.path().join(name)).unwrap();
            file.set_len(3 * STEP_BYTES).and_then(|()| file.set_modified(std::time::UNIX_EPOCH)).unwrap();
        }
        let mut files = Files { folder: folder.path().into(), ..Files::default() };
        for _ in 0..2 {
            files.look().unwrap();
            assert_eq!((files.bytes, files.finished.len(), files.held.len()), (6 * STEP_BYTES, 1, 2));
        }
        fs::remove_file(folder.path().join("1.sst")).unwrap();
        files.look().unwrap();
        assert_eq!((files.waiting_bytes(), files.finished.len()), (3 * STEP_BYTES, 0));
    }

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

        for steps_left in [2, 1, 0] {
            files.shorten();
            assert_eq!(files.waiting_bytes(), steps_left * STEP_BYTES);
        }
        for path in [inside("kept"), inside("new name"), outside("moved"), outside("linked")] {
            assert!(fs::read(&path).unwrap() == content, "{path:?} has changed");
        }
        assert_eq!(files.held.len(), 2);
    }
}
