//! The log's files, with reads that wait out a lack of memory.
//!
//! At a start raft-engine takes any failed read in the newest file for a torn write, and cuts the log off there.

use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Permission};

use crate::disk::blame::{is_hindrance, patiently};

pub struct PatientFiles;

pub struct Reader(<DefaultFileSystem as FileSystem>::Reader);

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // Its text names only the call.
        let read = || self.0.read(buffer).map_err(|error| error.kind());
        Ok(patiently(read, |&kind| is_hindrance(kind))?)
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}

impl FileSystem for PatientFiles {
    type Handle = <DefaultFileSystem as FileSystem>::Handle;
    type Reader = Reader;
    type Writer = <DefaultFileSystem as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Self::Handle> {
        DefaultFileSystem.create(path)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Self::Handle> {
        DefaultFileSystem.open(path, permission)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> io::Result<Reader> {
        DefaultFileSystem.new_reader(handle).map(Reader)
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(handle)
    }
}
