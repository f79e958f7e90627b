//! Follows a compaction row by row, to end its files at the right keys and to pace it.

use std::cell::RefCell;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

use super::keys::section_of;
use crate::disk::leisure::Stints;

type EndsFile = unsafe extern "C" fn(*const u8, usize, *const u8, usize, u64) -> bool;

unsafe extern "C" {
    fn tidewell_set_cutter(options: *mut ffi::rocksdb_options_t, ends_file: EndsFile);
}

thread_local! {
    /// A compaction runs on the thread that asks for it.
    static CUTTER: RefCell<Option<Cutter>> = const { RefCell::new(None) };
}

struct Cutter {
    /// The last is the next.
    cuts: Vec<Vec<u8>>,
    stints: Stints,
    /// Of the present file.
    bytes: u64,
}

pub fn install(options: &mut Options) {
    // SAFETY: The options are alive, and keep only the function.
    unsafe { tidewell_set_cutter(options.as_raw_ptr(), ends_file) }
}

/// No file that `compact` writes has rows of two sections, or rows both before and from one of `cuts`.
pub fn cutting<T>(cuts: &[Vec<u8>], stints: Stints, compact: impl FnOnce() -> T) -> T {
    let mut cuts = cuts.to_vec();
    cuts.sort_by(|a, b| b.cmp(a));
    CUTTER.set(Some(Cutter { cuts, stints, bytes: 0 }));
    let result = compact();
    CUTTER.take();
    result
}

unsafe extern "C" fn ends_file(
    last: *const u8,
    last_length: usize,
    next: *const u8,
    next_length: usize,
    bytes: u64,
) -> bool {
    // SAFETY: RocksDB keeps both keys for this call.
    let (last, next) = unsafe {
        (std::slice::from_raw_parts(last, last_length), std::slice::from_raw_parts(next, next_length))
    };
    CUTTER.with_borrow_mut(|cutter| cutter.as_mut().is_some_and(|it| it.ends_file(last, next, bytes)))
}

impl Cutter {
    fn ends_file(&mut self, last: &[u8], next: &[u8], bytes: u64) -> bool {
        self.stints.count(bytes.saturating_sub(std::mem::replace(&mut self.bytes, bytes)) as usize);
        let mut ends = section_of(last) != section_of(next);
        while let Some(cut) = self.cuts.pop_if(|cut| &cut[..] <= next) {
            ends |= last < &cut[..];
        }
        ends
    }
}
