//! The log's files, with reads that outlast a passing error.
//!
//! At a start raft-engine takes any failed read in the newest file for a torn write, and cuts the log off there. So once
//! a read has failed for good, these files refuse that cut.

use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

use crate::disk::blame::{is_hindrance, patiently};

/// Before each repetition of a read that the disk has failed. At a start, the whole folder is at stake.
const PAUSES_AT_START_MS: &[u64] = &[10, 100, 1000, 2000];
/// Later it is one copy, and other work waits.
const LATER_PAUSES_MS: &[u64] = &[10, 40];

type PlainFile = <DefaultFileSystem as FileSystem>::Handle;

#[derive(Clone, Default)]
pub struct PatientFiles(Arc<Reads>);

#[derive(Default)]
struct Reads {
    has_started: AtomicBool,
    failure: OnceLock<String>,
}

impl PatientFiles {
    pub fn note_started(&self) {
        self.0.has_started.store(true, Relaxed);
    }

    /// Describes the first read that has failed for good.
    pub fn failed_read(&self) -> Option<&str> {
        self.0.failure.get().map(String::as_str)
    }

    fn wrap(&self, plain: PlainFile, path: &Path) -> File {
        File { plain: plain.into(), path: path.into(), reads: self.0.clone() }
    }
}

pub struct File {
    plain: Arc<PlainFile>,
    path: PathBuf,
    reads: Arc<Reads>,
}

impl Handle for File {
    /// Only a replay calls this. A writer trims its file by itself.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        match self.reads.failure.get() {
            Some(failure) => Err(io::Error::other(failure.clone())),
            None => self.plain.truncate(offset),
        }
    }

    fn file_size(&self) -> io::Result<usize> {
        self.plain.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        self.plain.sync()
    }
}

pub struct Reader {
    plain: <DefaultFileSystem as FileSystem>::Reader,
    file: Arc<File>,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (file, reads) = (self.file.path.display(), &self.file.reads);
        let mut pauses = if reads.has_started.load(Relaxed) { LATER_PAUSES_MS } else { PAUSES_AT_START_MS };
        loop {
            // Its text names only the call.
            let read = || self.plain.read(buffer).map_err(|error| error.kind());
            let error = match patiently(read, |&kind| is_hindrance(kind)) {
                Ok(bytes) => return Ok(bytes),
                Err(error) => error,
            };
            let Some(&pause) = pauses.split_off_first() else {
                reads.failure.get_or_init(|| format!("the disk cannot read {file}"));
                return Err(error.into());
            };
            tracing::warn!(%file, %error, "the disk has failed a read, which is repeated");
            std::thread::sleep(Duration::from_millis(pause));
        }
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to)
    }
}

impl FileSystem for PatientFiles {
    type Handle = File;
    type Reader = Reader;
    type Writer = <DefaultFileSystem as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        Ok(self.wrap(DefaultFileSystem.create(&path)?, path.as_ref()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        Ok(self.wrap(DefaultFileSystem.open(&path, permission)?, path.as_ref()))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Reader> {
        Ok(Reader { plain: DefaultFileSystem.new_reader(file.plain.clone())?, file })
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(file.plain.clone())
    }
}
