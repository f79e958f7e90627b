//! mimalloc, made to hand out blocks that the processor's caches hold.
//!
//! By itself it hands out blocks that were freed long ago, and must read each one to find the next. So the next is fetched ahead.
//! And the lanes and the Raft thread keep the last that they freed of each size as *spares*, and use those first. See `journal/trails.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
/// Those of mimalloc, so that rounding up to them takes no more memory. Every thread does, since any may free the block.
const SIZES: [u16; 28] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024, 1280,
    1536, 1792, 2048, 2560, 3072, 3584, 4096,
];
const LARGEST: usize = SIZES[SIZES.len() - 1] as usize;
/// The place in `SIZES` for each multiple of `ALIGN`.
const CLASSES: [u8; LARGEST / ALIGN + 1] = {
    let (mut classes, mut at) = ([0; _], 1);
    while at < classes.len() {
        classes[at] = classes[at - 1] + (at * ALIGN > SIZES[classes[at - 1] as usize] as usize) as u8;
        at += 1;
    }
    classes
};
const SPARES_PER_SIZE: usize = 64;

struct Spares {
    /// 0 on a thread that keeps none.
    most: Cell<u8>,
    counts: [Cell<u8>; SIZES.len()],
    blocks: [[Cell<*mut u8>; SPARES_PER_SIZE]; SIZES.len()],
}

thread_local! {
    static SPARES: Spares = const {
        Spares {
            most: Cell::new(0),
            counts: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(ptr::null_mut()) }; _] }; _],
        }
    };
}

impl Spares {
    #[inline]
    fn take(&self, class: usize) -> Option<*mut u8> {
        let count = self.counts[class].get().checked_sub(1)?;
        self.counts[class].set(count);
        Some(self.blocks[class][usize::from(count)].get())
    }

    #[inline]
    fn keep(&self, class: usize, block: *mut u8) -> bool {
        let count = self.counts[class].get();
        if count < self.most.get() {
            self.blocks[class][usize::from(count)].set(block);
            self.counts[class].set(count + 1);
        }
        count < self.most.get()
    }
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    (layout.size() <= LARGEST && layout.align() <= ALIGN)
        .then(|| CLASSES[layout.size().div_ceil(ALIGN)].into())
}

#[inline]
fn layout_of(class: usize) -> Layout {
    Layout::from_size_align(SIZES[class].into(), ALIGN).expect("it is small")
}

/// What mimalloc is told of a block.
#[inline]
fn rounded(layout: Layout) -> Layout {
    class_of(layout).map_or(layout, layout_of)
}

/// Frees this thread's spares, and has it keep others from now on. Each may hold a page that is otherwise free,
/// so the thread must call this every so often for as long as the process lives.
pub(crate) fn renew_spares() {
    SPARES.with(|spares| {
        spares.most.set(SPARES_PER_SIZE as u8);
        for class in 0..SIZES.len() {
            while let Some(block) = spares.take(class) {
                // SAFETY: a spare is a block of its class that nobody else has.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    });
}

/// The methods that use `SPARES` are never inlined, or Rust 1.95 crashes as it optimizes the linked program.
pub struct Allocator;

// SAFETY: each block is mimalloc's, with the rounded layout, which is at least as large and as aligned. A freed one goes back
// to mimalloc, or to one later caller whose layout is rounded to the same.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(spare) = class_of(layout).and_then(|class| SPARES.with(|spares| spares.take(class))) {
            return spare;
        }
        // SAFETY: the caller's promise.
        let block = unsafe { MiMalloc.alloc(rounded(layout)) };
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

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !class_of(layout).is_some_and(|class| SPARES.with(|spares| spares.keep(class, block))) {
            // SAFETY: the caller's promise.
            unsafe { MiMalloc.dealloc(block, rounded(layout)) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promise. The two blocks are apart, and neither is smaller than what is copied.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, layout.align());
            match (class_of(layout), class_of(new)) {
                (None, None) => MiMalloc.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is filled with one byte, and takes no part in the test's own allocations.
    struct Block(usize, Layout, u8);

    impl Block {
        fn filled(start: *mut u8, layout: Layout, byte: u8) -> Self {
            assert!(!start.is_null() && start.addr().is_multiple_of(layout.align()));
            // SAFETY: it has just been allocated with this layout.
            unsafe { start.write_bytes(byte, layout.size()) };
            Self(start.expose_provenance(), layout, byte)
        }

        fn checked(&self, start: usize, bytes: usize) -> *mut u8 {
            let start = ptr::with_exposed_provenance_mut::<u8>(start);
            // SAFETY: so much of it has been filled.
            assert!(unsafe { std::slice::from_raw_parts(start, bytes) }.iter().all(|&byte| byte == self.2));
            start
        }
    }

    fn churn(blocks: &mut Vec<Block>, seed: u64) {
        use rand::{Rng, SeedableRng};
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        for _ in 0..20_000 {
            let edge = usize::from(SIZES[rng.random_range(0..SIZES.len())]);
            let (size, byte) = (edge + rng.random_range(0..=16) - 15, rng.random());
            let old = (blocks.len() > rng.random_range(0..2_000)).then(|| rng.random_range(0..blocks.len()));
            let old = old.map(|at| blocks.swap_remove(at));
            // SAFETY: each block is used with the layout that it has, until it is freed.
            blocks.extend(unsafe {
                match old {
                    None => {
                        let layout = Layout::from_size_align(size, 1 << rng.random_range(0..7)).unwrap();
                        let new = if rng.random() {
                            Allocator.alloc(layout)
                        } else {
                            Allocator.alloc_zeroed(layout)
                        };
                        Some(Block::filled(new, layout, byte))
                    }
                    Some(old) if rng.random() => {
                        let new = Allocator.realloc(old.checked(old.0, old.1.size()), old.1, size);
                        old.checked(new.expose_provenance(), size.min(old.1.size()));
                        Some(Block::filled(new, Layout::from_size_align(size, old.1.align()).unwrap(), byte))
                    }
                    Some(old) => {
                        Allocator.dealloc(old.checked(old.0, old.1.size()), old.1);
                        None
                    }
                }
            });
        }
    }

    #[test]
    fn no_two_blocks_overlap_as_they_pass_between_threads_with_and_without_spares() {
        let mut blocks = Vec::new();
        for (seed, keeps_spares) in (0..).zip([false, true, false, true]) {
            let turn = || {
                for half in 0..2 {
                    keeps_spares.then(renew_spares);
                    let count =
                        || SPARES.with(|it| it.counts.iter().map(|it| usize::from(it.get())).sum::<usize>());
                    assert_eq!(count(), 0);
                    churn(&mut blocks, 2 * seed + half);
                    assert_eq!(count() > 0, keeps_spares);
                }
            };
            std::thread::scope(|scope| scope.spawn(turn).join()).unwrap();
        }
    }
}
