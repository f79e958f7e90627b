//! Notes where the log begins and how far it has been synced, so that a start can tell damage from a torn write, and a
//! lost file from a purged one.
//!
//! The note is written after each sync of the log, before anyone hears of that sync. So it never claims too much,
//! whichever version of it the disk has, and no write needs to wait for the note's own sync. Only a file's removal does.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use parking_lot::{Mutex, RwLock};
use raft_engine::internals::{FileId, LogQueue};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::blame::{blames_the_disk, outlasting};
use crate::disk::worker::Worker;

const NAME: &str = "SYNCED";
/// The note's sync shares the disk with the log's, so it first waits this many times as long as the last one took.
const WAIT_FACTOR: u32 = 20;
const SHORTEST_WAIT: Duration = Duration::from_millis(10);
const LONGEST_WAIT: Duration = Duration::from_millis(100);

pub const QUEUES: [LogQueue; 2] = [LogQueue::Append, LogQueue::Rewrite];

/// Of each of raft-engine's two series of files.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Ends {
    /// The number of the first file, or 0.
    first: [u64; 2],
    /// That of the last, and where its synced records end, or 0.
    last: [[u64; 2]; 2],
}

impl Ends {
    /// `None` if the note is missing or damaged.
    pub fn read(folder: &Path) -> io::Result<Option<Self>> {
        let is_damage = |error: &io::Error| blames_the_disk(&error.to_string());
        let may_pass = |error: &io::Error| error.kind() != ErrorKind::NotFound && is_damage(error);
        match outlasting(|| fs::read(folder.join(NAME)), may_pass) {
            Err(error) if is_damage(&error) => Ok(None),
            bytes => Ok(Self::decode(&bytes?)),
        }
    }

    pub fn has_purged(&self, file: FileId) -> bool {
        file.seq < self.first[file.queue as usize]
    }

    /// Whether anything was synced from that place on.
    pub fn are_beyond(&self, file: FileId, offset: u64) -> bool {
        self.last[file.queue as usize] > [file.seq, offset]
    }

    /// The file that should hold more than was `found`.
    pub fn lacking_in(&self, found: &Self) -> Option<FileId> {
        let queue =
            QUEUES.into_iter().find(|&queue| self.last[queue as usize] > found.last[queue as usize])?;
        Some(FileId { queue, seq: self.last[queue as usize][0] })
    }

    /// A file that should come before one of the `listed`, or be the last.
    pub fn missing_among(&self, listed: &[FileId]) -> Option<FileId> {
        let later = listed.iter().filter(|file| (1..file.seq).contains(&self.first[file.queue as usize]));
        let last = QUEUES.into_iter().filter_map(|queue| {
            let [seq, end] = self.last[queue as usize];
            (end > 0 && seq >= self.first[queue as usize]).then_some(FileId { queue, seq })
        });
        later
            .map(|file| FileId { seq: file.seq - 1, ..*file })
            .chain(last)
            .find(|file| !listed.contains(file))
    }

    /// Says whether that is news.
    pub fn begin_at(&mut self, file: FileId) -> bool {
        let known = &mut self.first[file.queue as usize];
        std::mem::replace(known, file.seq.max(*known)) < file.seq
    }

    pub fn raise(&mut self, file: FileId, end: u64) {
        let known = &mut self.last[file.queue as usize];
        *known = [file.seq, end].max(*known);
    }

    fn encode(&self) -> Vec<u8> {
        let numbers = self.last.as_flattened().iter().chain(&self.first);
        let mut bytes = Vec::from_iter(numbers.flat_map(|number| number.to_le_bytes()));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut numbers = bytes.as_chunks().0.iter().map(|&number| u64::from_le_bytes(number));
        let mut pair = || Some([numbers.next()?, numbers.next()?]);
        Some(Self { last: [pair()?, pair()?], first: pair()? }).filter(|ends| ends.encode() == bytes)
    }
}

pub struct Note {
    file: RwLock<File>,
    ends: Mutex<Ends>,
    /// Has the first files as the disk is known to have them. Writes do not wait for its lock.
    durable: Mutex<Ends>,
    /// Dropped before the syncer, whose wait it ends.
    _hurry: Sender<()>,
    syncer: Worker<()>,
}

impl Note {
    /// The files must be durable up to `ends`.
    pub fn start(folder: &Path, ends: Ends) -> io::Result<Self> {
        if Ends::read(folder)?.is_none() {
            Self::remove_from(folder)?;
        }
        let file = RwLock::new(write_durably(folder, &ends)?);
        let ((_hurry, hurried), folder) = (crossbeam_channel::bounded(0), folder.to_owned());
        let mut took = Duration::ZERO;
        let syncer = Worker::start("log-note", move |()| {
            hurried.recv_timeout((took * WAIT_FACTOR).clamp(SHORTEST_WAIT, LONGEST_WAIT)).ok();
            let began = Instant::now();
            // Linux reports a failure once to each opening of a file, and a write that waits must hear of it too.
            Self::sync_in(&folder);
            took = began.elapsed();
        })?;
        Ok(Self { file, ends: ends.into(), durable: ends.into(), _hurry, syncer })
    }

    pub fn raise(&self, file: FileId, end: u64) -> io::Result<()> {
        let mut ends = self.ends.lock();
        ends.raise(file, end);
        self.file.read().write_all_at(&ends.encode(), 0)?;
        if !self.syncer.has_backlog() {
            self.syncer.give(());
        }
        Ok(())
    }

    /// Once it has returned, the files before this one may go.
    pub fn begin_at(&self, file: FileId) -> io::Result<()> {
        let mut durable = self.durable.lock();
        let mut raised = *durable;
        if raised.begin_at(file) {
            let mut ends = self.ends.lock();
            ends.begin_at(file);
            self.file.read().write_all_at(&ends.encode(), 0)?;
            drop(ends);
            self.sync()?;
            *durable = raised;
        }
        Ok(())
    }

    pub fn has_purged(&self, file: FileId) -> bool {
        self.ends.lock().has_purged(file)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.read().sync_data()
    }

    /// Writes a new file if a start would not find this one whole, and says whether it did.
    pub fn renew(&self, folder: &Path) -> io::Result<bool> {
        let ends = self.ends.lock();
        if Ends::read(folder)?.is_some_and(|found| found.encode() == ends.encode()) {
            return Ok(false);
        }
        Self::remove_from(folder)?;
        *self.file.write() = write_durably(folder, &ends)?;
        Ok(true)
    }

    pub fn remove_from(folder: &Path) -> io::Result<()> {
        let path = folder.join(NAME);
        if fs::exists(&path)? { fs::remove_file(path) } else { Ok(()) }
    }

    /// Does nothing in a folder without a note.
    pub fn sync_in(folder: &Path) {
        File::open(folder.join(NAME)).iter().for_each(sync);
    }
}

fn write_durably(folder: &Path, ends: &Ends) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(folder.join(NAME))?;
    file.write_all_at(&ends.encode(), 0)?;
    file.sync_data()?;
    File::open(folder)?.sync_all().map(|()| file)
}

/// After a failure the disk has an earlier note, which is still true.
fn sync(note: &File) {
    if let Err(error) = note.sync_data() {
        tracing::warn!(%error, "cannot sync the note of the log's syncs");
    }
}
