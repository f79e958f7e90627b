//! Moves the binary's code onto huge pages, which saves a lane about 7%. See `journal/pages-and-lanes.md`.
//!
//! An event passes through more small pages of code than the processor remembers the places of.

use std::ops::Range;

use memmap2::{Advice, MmapMut};

use crate::allocator::HUGE_PAGE;

/// A profiler finds no names for code that is not mapped from its file.
pub(crate) fn must_stay_in_file() -> bool {
    std::env::var_os("TIDEWELL_PROFILING").is_some()
}

/// The mapping that holds this address, and the rest of its line in the kernel's list.
fn mapping_of(address: usize) -> Option<(Range<usize>, String)> {
    std::fs::read_to_string("/proc/self/maps").ok()?.lines().find_map(|line| {
        let (range, rest) = line.split_once(' ')?;
        let (start, end) = range.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        range.contains(&address).then(|| (range, rest.into()))
    })
}

/// Returns what it has moved. Where the system refuses, the code stays as it is.
pub(crate) fn enlarge() -> Option<Range<usize>> {
    let (code, _) = mapping_of((enlarge as *const ()).addr()).filter(|(_, rest)| rest.starts_with("r-x"))?;
    let pages = code.start.next_multiple_of(HUGE_PAGE)..code.end / HUGE_PAGE * HUGE_PAGE;
    let (start, bytes) = (pages.start as *const u8, pages.len());
    let mut copy = MmapMut::map_anon(bytes).ok()?;
    copy.advise(Advice::HugePage).ok()?;
    // SAFETY: the code is mapped for reading, and never changes.
    copy.copy_from_slice(unsafe { std::slice::from_raw_parts(start, bytes) });
    let copy = copy.make_exec().ok()?;
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    // SAFETY: the same bytes come to the same addresses, and a thread that needs them meanwhile waits in the kernel.
    let moved = unsafe { libc::mremap(copy.as_ptr().cast_mut().cast(), bytes, bytes, flags, start) };
    (moved != libc::MAP_FAILED).then(|| {
        std::mem::forget(copy);
        pages
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_code_is_the_same_and_not_writable_after_it_has_moved_under_a_running_thread() {
        let (code, _) = mapping_of((enlarge as *const ()).addr()).unwrap();
        // SAFETY: the code is mapped for reading.
        let read = || unsafe { std::slice::from_raw_parts(code.start as *const u8, code.len()) };
        let (before, mover) = (read().to_vec(), std::thread::spawn(enlarge));
        while !mover.is_finished() {
            assert!(read() == before);
        }
        let Some(moved) = mover.join().unwrap() else {
            return assert!(!std::fs::exists("/sys/kernel/mm/transparent_hugepage").unwrap());
        };
        let (range, rest) = mapping_of(moved.start).unwrap();
        assert_eq!((range, rest.trim()), (moved, "r-xp 00000000 00:00 0"));
        assert!(read() == before);
    }
}
