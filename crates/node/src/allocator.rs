//! mimalloc, made to fetch each block before it is asked for.
//!
//! It hands out blocks that were freed long ago, and must read each one to find the next. That read missed
//! the processor's caches so often that it was the costliest instruction of a lane.

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;

pub struct Allocator;

// SAFETY: every call goes to mimalloc unchanged.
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
        unsafe { MiMalloc.realloc(block, layout, size) }
    }
}
