//! mimalloc, made to fetch each block before it is asked for.
//!
//! It hands out blocks that were freed long ago, and must read each one to find the next. That read missed
//! the processor's caches so often that it was the costliest instruction of a lane.

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;

/// A block of this size may have pages of its own.
const LARGE_BYTES: usize = 64 << 10;
/// mimalloc takes its address space into use in pieces of this size, the lowest free one first.
pub(crate) const CHUNK_BYTES: usize = 32 << 20;
pub(crate) const HUGE_PAGE: usize = 2 << 20;

pub struct Allocator;

/// Has the system supply the pages of the chunks that will be used next. A virtual machine may take 10 ms for each.
pub(crate) fn prepare_chunks(count: usize) {
    // A whole chunk would go back to the system as soon as it is freed.
    let layout = Layout::new::<[u8; CHUNK_BYTES - HUGE_PAGE / 2]>();
    // SAFETY: each block is freed once. The advice changes no byte, whoever has the memory by then.
    unsafe {
        let blocks = Vec::from_iter((0..count).map(|_| MiMalloc.alloc(layout)).filter(|it| !it.is_null()));
        blocks.iter().for_each(|&block| MiMalloc.dealloc(block, layout));
        for start in blocks.iter().map(|block| block.addr() / HUGE_PAGE * HUGE_PAGE) {
            // One at a time, since no other thread can map memory meanwhile.
            for page in (start..start + CHUNK_BYTES).step_by(HUGE_PAGE) {
                libc::madvise(page as *mut _, HUGE_PAGE, libc::MADV_POPULATE_WRITE);
            }
        }
    }
}

// SAFETY: all blocks are mimalloc's, and hold at least what was asked for.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        let block = unsafe { MiMalloc.alloc(layout) };
        // A new block still starts with the address of the next free one. Were that to change, this would
        // only be useless. Rust itself may not read memory that it has not written.
        #[cfg(target_arch = "x86_64")]
        if !block.is_null() {
            // SAFETY: mimalloc's blocks hold at least a word, and a prefetch never faults.
            unsafe {
                std::arch::asm!(
                    "mov {next}, [{block}]",
                    "prefetcht0 [{next}]",
                    block = in(reg) block,
                    next = out(reg) _,
                    options(nostack, preserves_flags, readonly),
                );
            }
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe {
            let room = if size < LARGE_BYTES { 0 } else { mimalloc::usable_size(block) };
            if size > room {
                return MiMalloc.realloc(block, layout, size);
            }
            // mimalloc would give the rest of the block back to the system, and so break up its huge page.
            if room - size <= LARGE_BYTES.max(room / 8) {
                return block;
            }
            let smaller = MiMalloc.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !smaller.is_null() {
                smaller.copy_from_nonoverlapping(block, size.min(layout.size()));
                MiMalloc.dealloc(block, layout);
            }
            smaller
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resized_block_keeps_its_bytes_and_little_spare_room() {
        let sizes =
            [70_000, 70_001, 900_000, 900_100, 850_000, 500_000, 500_001, 65_536, 65_535, 100, 1 << 21];
        let mut layout = Layout::from_size_align(1, 64).unwrap();
        // SAFETY: the block is used within its size, and freed once.
        unsafe {
            let mut block = Allocator.alloc_zeroed(layout);
            for (byte, size) in (0u8..).zip(sizes) {
                block = Allocator.realloc(block, layout, size);
                assert!(
                    std::slice::from_raw_parts(block, size.min(layout.size())).iter().all(|&it| it == byte)
                );
                assert!(block.addr().is_multiple_of(64));
                assert!(
                    (size..=size + size / 4 + LARGE_BYTES).contains(&mimalloc::usable_size(block)),
                    "{size}"
                );
                block.write_bytes(byte + 1, size);
                layout = Layout::from_size_align(size, 64).unwrap();
            }
            Allocator.dealloc(block, layout);
        }
    }
}
