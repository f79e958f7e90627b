//! Follows a compaction row by row, to end its files at the right keys and to pace it.

use std::cell::RefCell;
use std::ffi::c_void;
use std::sync::Arc;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

use super::keys::section_of;
use crate::disk::leisure::{Leisure, Stints};

#[repr(C)]
struct Calls {
    create: extern "C" fn() -> *mut c_void,
    ends_file: unsafe extern "C" fn(*mut c_void, *const u8, usize, *const u8, usize, u64) -> bool,
    destroy: unsafe extern "C" fn(*mut c_void),
}

unsafe extern "C" {
    fn tidewell_set_cutter(options: *mut ffi::rocksdb_options_t, calls: Calls);
}

thread_local! {
    /// RocksDB makes a compaction's cutters, one for each of its threads, on the thread that asks for it.
    static ORDER: RefCell<Order> = RefCell::default();
}

#[derive(Clone, Default)]
struct Order {
    /// In order.
    cuts: Arc<[Vec<u8>]>,
    leisure: Leisure,
}

struct Cutter {
    order: Order,
    cuts_passed: usize,
    /// Begun by the thread that does the work.
    stints: Option<Stints>,
    /// Of the present file.
    bytes: u64,
}

pub fn install(options: &mut Options) {
    // SAFETY: The options are alive, and keep only the functions.
    unsafe { tidewell_set_cutter(options.as_raw_ptr(), Calls { create, ends_file, destroy }) }
}

/// No file that `compact` writes has rows of two sections, or rows both before and from one of `cuts`.
pub fn cutting<T>(mut cuts: Vec<Vec<u8>>, leisure: &Leisure, compact: impl FnOnce() -> T) -> T {
    cuts.sort();
    ORDER.set(Order { cuts: cuts.into(), leisure: leisure.clone() });
    let result = compact();
    ORDER.take();
    result
}

extern "C" fn create() -> *mut c_void {
    let cutter = Cutter { order: ORDER.with_borrow(Order::clone), cuts_passed: 0, stints: None, bytes: 0 };
    Box::into_raw(Box::new(cutter)).cast()
}

unsafe extern "C" fn destroy(cutter: *mut c_void) {
    // SAFETY: It came from `create`, and is destroyed once.
    drop(unsafe { Box::from_raw(cutter.cast::<Cutter>()) });
}

unsafe extern "C" fn ends_file(
    cutter: *mut c_void,
    last: *const u8,
    last_length: usize,
    next: *const u8,
    next_length: usize,
    bytes: u64,
) -> bool {
    // SAFETY: The cutter came from `create` and has one thread, and RocksDB keeps both keys for this call.
    unsafe {
        let [last, next] = [(last, last_length), (next, next_length)]
            .map(|(at, length)| std::slice::from_raw_parts(at, length));
        (*cutter.cast::<Cutter>()).ends_file(last, next, bytes)
    }
}

impl Cutter {
    fn ends_file(&mut self, last: &[u8], next: &[u8], bytes: u64) -> bool {
        let written = bytes.saturating_sub(std::mem::replace(&mut self.bytes, bytes));
        self.stints.get_or_insert_with(|| self.order.leisure.start_job()).count(written as usize);
        let mut ends = section_of(last) != section_of(next);
        while let Some(cut) = self.order.cuts.get(self.cuts_passed).filter(|cut| &cut[..] <= next) {
            ends |= last < &cut[..];
            self.cuts_passed += 1;
        }
        ends
    }
}
