//! Notes how far the log has been synced, so that a start can tell damage from a torn write.
//!
//! The note is written after each sync of the log, before anyone hears of that sync. So it never claims too much,
//! whichever version of it the disk has, and no write needs to wait for the note's own sync.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use parking_lot::Mutex;
use raft_engine::internals::{FileId, LogQueue};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::blame::blames_the_disk;
use crate::disk::worker::Worker;

const NAME: &str = "SYNCED";
/// The note's sync shares the disk with the log's, so it first waits this many times as long as the last one took.
const WAIT_FACTOR: u32 = 20;
const SHORTEST_WAIT: Duration = Duration::from_millis(10);
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// For each of raft-engine's two series of files: the number of the last, and where its synced records end, or 0.
#[derive(Clone, Copy, Default)]
pub struct Ends([[u64; 2]; 2]);

impl Ends {
    /// A note that is missing, as in an earlier release's log, claims nothing. Nor does a damaged one, which is removed.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let path = folder.join(NAME);
        match fs::read(&path).map(|bytes| Self::decode(&bytes)) {
            Ok(Some(ends)) => Ok(ends),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            Err(error) if !blames_the_disk(&error.to_string()) => Err(error),
            _ => {
                tracing::warn!(file = %path.display(), "the note of the log's syncs is damaged, and is written anew");
                fs::remove_file(path).map(|()| Self::default())
            }
        }
    }

    /// Whether anything was synced from that place on.
    pub fn are_beyond(&self, file: FileId, offset: u64) -> bool {
        self.0[file.queue as usize] > [file.seq, offset]
    }

    /// The file that should hold more than was `found`.
    pub fn lacking_in(&self, found: &Self) -> Option<FileId> {
        let mut queues = [LogQueue::Append, LogQueue::Rewrite].into_iter();
        let queue = queues.find(|&queue| self.0[queue as usize] > found.0[queue as usize])?;
        Some(FileId { queue, seq: self.0[queue as usize][0] })
    }

    pub fn raise(&mut self, file: FileId, end: u64) {
        let known = &mut self.0[file.queue as usize];
        *known = [file.seq, end].max(*known);
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::from_iter(self.0.as_flattened().iter().flat_map(|number| number.to_le_bytes()));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut numbers = bytes.as_chunks().0.iter().map(|&number| u64::from_le_bytes(number));
        let mut end = || Some([numbers.next()?, numbers.next()?]);
        Some(Self([end()?, end()?])).filter(|ends| ends.encode() == bytes)
    }
}

pub struct Note {
    file: File,
    ends: Mutex<Ends>,
    /// Dropped before the syncer, whose wait it ends.
    _hurry: Sender<()>,
    syncer: Worker<()>,
}

impl Note {
    /// The files must be durable up to `ends`.
    pub fn start(folder: &Path, ends: Ends) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(folder.join(NAME))?;
        file.write_all_at(&ends.encode(), 0)?;
        file.sync_data()?;
        File::open(folder)?.sync_all()?;
        let ((_hurry, hurried), same_file) = (crossbeam_channel::bounded(0), file.try_clone()?);
        let mut took = Duration::ZERO;
        let syncer = Worker::start("log-note", move |()| {
            hurried.recv_timeout((took * WAIT_FACTOR).clamp(SHORTEST_WAIT, LONGEST_WAIT)).ok();
            let began = Instant::now();
            sync(&same_file);
            took = began.elapsed();
        })?;
        Ok(Self { file, ends: ends.into(), _hurry, syncer })
    }

    pub fn raise(&self, file: FileId, end: u64) -> io::Result<()> {
        let mut ends = self.ends.lock();
        ends.raise(file, end);
        self.file.write_all_at(&ends.encode(), 0)?;
        if !self.syncer.has_backlog() {
            self.syncer.give(());
        }
        Ok(())
    }

    /// Does nothing in a folder without a note.
    pub fn sync_in(folder: &Path) {
        File::open(folder.join(NAME)).iter().for_each(sync);
    }
}

/// After a failure the disk has an earlier note, which is still true.
fn sync(note: &File) {
    if let Err(error) = note.sync_data() {
        tracing::warn!(%error, "cannot sync the note of the log's syncs");
    }
}
