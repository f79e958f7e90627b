//! Stands in for some calls of the C library, in this program alone, to give single files a failing disk.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int, c_long, c_uint, c_void};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use parking_lot::Mutex;

const BAD_SECTOR_AT: i64 = 1 << 20;

static WITHOUT_STAT: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
static WITHOUT_READS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

#[derive(Default)]
struct Faults {
    read_errno: Option<c_int>,
    /// One for each of the next reads at `BAD_SECTOR_AT`.
    passing_errnos: Vec<c_int>,
    /// No part of it can be read.
    is_unreadable: bool,
    /// Whether each of the next syncs fails, last first.
    failing_syncs: Vec<bool>,
    /// What the disk has, while the real file plays the page cache.
    on_disk: Option<Vec<u8>>,
    syncs: usize,
    /// How many of the next writes at an offset find the disk full.
    refused_writes: usize,
}

fn with<T>(file: &Path, act: impl FnOnce(&mut Faults) -> T) -> T {
    static FILES: Mutex<BTreeMap<(u64, SystemTime), Faults>> = Mutex::new(BTreeMap::new());
    let about = file.metadata().unwrap();
    act(FILES.lock().entry((about.ino(), about.created().unwrap())).or_default())
}

pub fn set_bad_sector(file: &Path, errno: Option<c_int>) {
    with(file, |faults| faults.read_errno = errno);
}

/// The next reads of that sector find no memory. Returns how many of the earlier ones were left.
pub fn starve_reads(file: &Path, count: usize) -> usize {
    fail_reads(file, libc::ENOMEM, count)
}

/// The same with any error.
pub fn fail_reads(file: &Path, errno: c_int, count: usize) -> usize {
    with(file, |faults| std::mem::replace(&mut faults.passing_errnos, vec![errno; count]).len())
}

/// One read of that sector succeeds before those fail.
pub fn spare_next_read(file: &Path) {
    with(file, |faults| faults.passing_errnos.push(0));
}

pub fn has_failures_left(file: &Path) -> bool {
    with(file, |faults| !faults.passing_errnos.is_empty())
}

/// As on Linux, what is written until then stays readable from the cache, and later syncs succeed without writing it.
pub fn fail_next_sync(file: &Path) {
    let on_disk = fs::read(file).unwrap();
    with(file, |faults| (faults.failing_syncs, faults.on_disk) = (vec![true], Some(on_disk)));
}

/// After so many more, a sync reports an error although it has written everything.
pub fn misreport_sync(file: &Path, after: usize) {
    with(file, |faults| faults.failing_syncs = [vec![true], vec![false; after]].concat());
}

/// Returns how many of the earlier ones were left.
pub fn refuse_writes(file: &Path, count: usize) -> usize {
    with(file, |faults| std::mem::replace(&mut faults.refused_writes, count))
}

pub fn set_unreadable(file: &Path, is_unreadable: bool) {
    with(file, |faults| faults.is_unreadable = is_unreadable);
}

/// No file under that name can be read meanwhile, not even a new one.
pub fn without_reads<T>(folder: &Path, act: impl FnOnce() -> T) -> T {
    let folder = folder.canonicalize().unwrap();
    WITHOUT_READS.lock().push(folder.clone());
    let result = act();
    WITHOUT_READS.lock().retain(|other| *other != folder);
    result
}

fn is_unreadable(fd: c_int) -> bool {
    if fs::read_link(path_of(fd)).is_ok_and(|file| WITHOUT_READS.lock().iter().any(|it| file.starts_with(it)))
    {
        return true;
    }
    let is_on_a_disk = path_of(fd).metadata().is_ok_and(|it| it.is_file() && it.created().is_ok());
    is_on_a_disk && with(&path_of(fd), |faults| faults.is_unreadable)
}

pub fn syncs_of(file: &Path) -> usize {
    with(file, |faults| faults.syncs)
}

/// Each `stat` of that name fails meanwhile.
pub fn without_stat<T>(file: &Path, act: impl FnOnce() -> T) -> T {
    let file = file.canonicalize().unwrap();
    WITHOUT_STAT.lock().push(file.clone());
    assert!(!file.is_file());
    let result = act();
    WITHOUT_STAT.lock().retain(|other| *other != file);
    result
}

fn path_of(fd: c_int) -> PathBuf {
    format!("/proc/self/fd/{fd}").into()
}

fn fail(errno: c_int) -> c_int {
    // SAFETY: It is this thread's own variable.
    unsafe { *libc::__errno_location() = errno };
    -1
}

fn sync(call: c_long, fd: c_int) -> c_int {
    let fails = with(&path_of(fd), |faults| {
        faults.syncs += 1;
        faults.failing_syncs.pop() == Some(true)
    });
    // SAFETY: Both calls take only a descriptor.
    if fails { fail(libc::EIO) } else { unsafe { libc::syscall(call, fd) as c_int } }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    sync(libc::SYS_fsync, fd)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    sync(libc::SYS_fdatasync, fd)
}

#[unsafe(no_mangle)]
extern "C" fn posix_fadvise(fd: c_int, offset: i64, length: i64, advice: c_int) -> c_int {
    if (offset, length, advice) == (0, 0, libc::POSIX_FADV_DONTNEED)
        && let Some(on_disk) = with(&path_of(fd), |faults| faults.on_disk.take())
    {
        fs::write(path_of(fd), on_disk).unwrap();
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(fd: c_int, buffer: *mut c_void, bytes: usize) -> isize {
    if is_unreadable(fd) {
        return fail(libc::EIO) as isize;
    }
    // SAFETY: The caller vouches for its buffer.
    unsafe { libc::syscall(libc::SYS_read, fd, buffer, bytes) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(fd: c_int, buffer: *mut c_void, bytes: usize, at: i64) -> isize {
    // SAFETY: It is another name for the same call.
    unsafe { pread(fd, buffer, bytes, at) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(fd: c_int, buffer: *mut c_void, bytes: usize, at: i64) -> isize {
    if is_unreadable(fd) {
        return fail(libc::EIO) as isize;
    }
    let meets_it = (at..at + bytes as i64).contains(&BAD_SECTOR_AT);
    let errno = |faults: &mut Faults| faults.passing_errnos.pop().filter(|&it| it != 0).or(faults.read_errno);
    match meets_it.then(|| with(&path_of(fd), errno)).flatten() {
        Some(errno) => fail(errno) as isize,
        // SAFETY: The caller vouches for its buffer.
        None => unsafe { libc::syscall(libc::SYS_pread64, fd, buffer, bytes, at) as isize },
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite(fd: c_int, buffer: *const c_void, bytes: usize, at: i64) -> isize {
    let refuse =
        |faults: &mut Faults| faults.refused_writes.checked_sub(1).map(|left| faults.refused_writes = left);
    if with(&path_of(fd), refuse).is_some() {
        return fail(libc::ENOSPC) as isize;
    }
    // SAFETY: The caller vouches for its buffer.
    unsafe { libc::syscall(libc::SYS_pwrite64, fd, buffer, bytes, at) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn statx(
    fd: c_int,
    path: *const c_char,
    flags: c_int,
    mask: c_uint,
    to: *mut c_void,
) -> c_int {
    // SAFETY: The caller vouches for its path.
    let name = (!path.is_null()).then(|| unsafe { CStr::from_ptr(path) }.to_bytes());
    if WITHOUT_STAT.lock().iter().any(|file| Some(file.as_os_str().as_encoded_bytes()) == name) {
        return fail(libc::EIO);
    }
    // SAFETY: And for its buffer.
    unsafe { libc::syscall(libc::SYS_statx, fd, path, flags, mask, to) as c_int }
}
