//! RocksDB's files at one moment, as compaction sees them.

use std::ffi::c_void;
use std::ops::Range;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, DB};

use super::keys::section_of;
use crate::disk::pace::ROW_BYTES;
use crate::disk::tuning::LAST_LEVEL;

#[derive(Clone, Debug)]
pub struct File {
    pub name: String,
    pub level: i32,
    pub bytes: u64,
    /// Both are included.
    pub first: Vec<u8>,
    pub last: Vec<u8>,
    /// Of its newest row.
    pub sequence: u64,
    /// With the deletions.
    pub rows: u64,
    pub deletions: u64,
    pub deletes_a_range: bool,
}

/// Files below the first level that overlap each other, and no others. So they can be merged by themselves.
#[derive(Clone, Debug)]
pub struct Stack {
    /// By level, and then by key.
    pub files: Vec<File>,
    pub first: Vec<u8>,
    pub last: Vec<u8>,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Files {
    /// Those of the first level, oldest first. Each may span all keys.
    pub new: Vec<File>,
    /// In the order of their keys.
    pub stacks: Vec<Stack>,
}

pub fn bytes_of<'a>(files: impl IntoIterator<Item = &'a File>) -> u64 {
    files.into_iter().map(|file| file.bytes).sum()
}

/// Of merging them.
pub fn work_of(files: &[File]) -> u64 {
    files.iter().map(|file| file.bytes + ROW_BYTES * file.rows).sum()
}

impl Files {
    pub fn of(db: &DB) -> Self {
        let mut files: Vec<File> = Vec::new();
        // SAFETY: Only `add` gets the list, and only during the call.
        unsafe { tidewell_list_files(db.as_raw_ptr(), (&raw mut files).cast(), add) };
        Self::arrange(files)
    }

    /// Those of the first level come newest first.
    pub fn arrange(files: Vec<File>) -> Self {
        let (mut new, mut lower): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| file.level == 0);
        new.reverse();
        lower.sort_by(|a, b| a.first.cmp(&b.first));
        let mut stacks: Vec<Stack> = Vec::new();
        for file in lower {
            if stacks.last().is_none_or(|stack| stack.last < file.first) {
                stacks.push(Stack {
                    files: Vec::new(),
                    first: file.first.clone(),
                    last: Vec::new(),
                    bytes: 0,
                });
            }
            let stack = stacks.last_mut().expect("one has just been added");
            stack.last = std::mem::take(&mut stack.last).max(file.last.clone());
            stack.bytes += file.bytes;
            stack.files.push(file);
        }
        stacks.iter_mut().for_each(|stack| stack.files.sort_by_key(|file| file.level));
        Self { new, stacks }
    }

    pub fn all(&self) -> impl Iterator<Item = &File> {
        self.new.iter().chain(self.stacks.iter().flat_map(|stack| &stack.files))
    }
}

impl Stack {
    /// Its files of each level, newest first.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &[File]> {
        self.files.chunk_by(|a, b| a.level == b.level)
    }

    /// All but its oldest run. They may hide as many bytes in that.
    pub fn newer_bytes(&self) -> u64 {
        self.runs().rev().skip(1).map(bytes_of).sum()
    }

    pub fn is_merged(&self) -> bool {
        self.files.iter().all(|file| file.level == LAST_LEVEL && file.deletions == 0)
    }

    pub fn spans_sections(&self) -> bool {
        section_of(&self.first) != section_of(&self.last)
    }

    pub fn overlaps(&self, keys: Range<&[u8]>) -> bool {
        &self.first[..] < keys.end && keys.start <= &self.last[..]
    }
}

#[repr(C)]
#[derive(Clone, Copy)]
struct Text(*const u8, usize);

#[repr(C)]
struct Listed {
    name: Text,
    first: Text,
    last: Text,
    level: i32,
    bytes: u64,
    sequence: u64,
    rows: u64,
    deletions: u64,
    deleted_ranges: u64,
}

unsafe extern "C" {
    fn tidewell_list_files(
        db: *mut ffi::rocksdb_t,
        list: *mut c_void,
        add: unsafe extern "C" fn(*mut c_void, &Listed),
    );
}

unsafe extern "C" fn add(list: *mut c_void, listed: &Listed) {
    let Listed { name, first, last, level, bytes, sequence, rows, deletions, deleted_ranges } = *listed;
    // SAFETY: The texts last for this call, and `Files::of` has lent the list.
    let (list, [name, first, last]) = unsafe {
        let texts =
            [name, first, last].map(|Text(at, length)| std::slice::from_raw_parts(at, length).to_vec());
        (&mut *list.cast::<Vec<File>>(), texts)
    };
    let (name, deletes_a_range) = (String::from_utf8_lossy(&name).into(), deleted_ranges > 0);
    list.push(File { name, level, bytes, first, last, sequence, rows, deletions, deletes_a_range });
}
