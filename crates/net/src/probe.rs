//! Trial: records each hand-over in a mapped file, whose first words also switch settings while a node runs.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

const HEAD: usize = 512;
const RECORDS: usize = 16 << 20;

unsafe extern "C" {
    fn mmap(at: *mut u8, len: usize, prot: i32, flags: i32, fd: i32, offset: i64) -> *mut AtomicU64;
}

static WORDS: LazyLock<&'static [AtomicU64]> = LazyLock::new(|| {
    let Some(path) = std::env::var_os("TIDEWELL_PROBE") else { return &[] };
    let file = std::fs::File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap();
    let words = HEAD + 4 * RECORDS;
    file.set_len(8 * words as u64).unwrap();
    unsafe { std::slice::from_raw_parts(mmap(std::ptr::null_mut(), 8 * words, 3, 1, file.as_raw_fd(), 0), words) }
});

pub fn knob(number: usize) -> u64 {
    WORDS.get(number).map_or(0, |it| it.load(Relaxed))
}

pub fn is_on() -> bool {
    knob(0) != 0
}

pub fn record(kind: u64, a: u64, b: u64) {
    if is_on() {
        let at = HEAD + 4 * (WORDS[64].fetch_add(1, Relaxed) as usize).min(RECORDS - 1);
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64;
        [now, kind, a, b].into_iter().enumerate().for_each(|(i, it)| WORDS[at + i].store(it, Relaxed));
    }
}
