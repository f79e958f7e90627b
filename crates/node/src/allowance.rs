//! Gives memory back to the system while the node holds too much.
//!
//! Huge pages and spare buffers and machines save CPU time, but with them a node keeps each peak that a fault
//! causes: one block in use keeps all 2 MiB of its page. Beyond its allowance, the node does without them.

use std::ffi::c_long;
use std::io;
use std::time::Duration;

use mimalloc::sys::{mi_arenas_purge, mi_option_arena_purge_min_size};
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

use crate::usage::{process_cpu_time, resident_bytes};

/// Of the budget. A node under a full but steady load stays below both.
const ALLOWED_PERCENT: usize = 150;
const SHRUNK_PERCENT: usize = 125;
const LOOK: Duration = Duration::from_millis(250);
/// The load is a mean over about half a minute, so that working off a fault's backlog does not count as busy.
const LOOKS_IN_MEAN: f32 = 120.0;
/// A node is calm while it uses less than this share of its cores.
const CALM_LOAD: f32 = 0.125;
/// The allocator's smallest unit.
const SLICE_KIB: c_long = 64;

pub(crate) struct MemoryBound {
    busy_budget: usize,
    calm_budget: usize,
    cores: usize,
    load: f32,
    /// The settings to go back to. `Some` while the node does without huge pages.
    usual: Option<Paging>,
}

impl MemoryBound {
    pub fn new(busy_budget: usize, calm_budget: usize, cores: usize) -> Self {
        Self { busy_budget, calm_budget, cores, load: 0.0, usual: None }
    }

    /// Starts a thread that calls `drop_spares` whenever it finds the node beyond its allowance.
    pub fn enforce(mut self, drop_spares: impl Fn() + Send + 'static) -> io::Result<()> {
        let watch = move || {
            let mut cpu_time = process_cpu_time();
            loop {
                std::thread::sleep(LOOK);
                let before = std::mem::replace(&mut cpu_time, process_cpu_time());
                self.look(resident_bytes().unwrap_or(0), cpu_time.saturating_sub(before), &drop_spares);
            }
        };
        std::thread::Builder::new().name("allowance".into()).spawn(watch).map(drop)
    }

    fn look(&mut self, resident_bytes: usize, cpu_used: Duration, drop_spares: impl FnOnce()) {
        self.load += (cpu_used.div_duration_f32(LOOK) / self.cores as f32 - self.load) / LOOKS_IN_MEAN;
        let budget = if self.load < CALM_LOAD { self.calm_budget } else { self.busy_budget };
        if resident_bytes > budget / 100 * ALLOWED_PERCENT {
            self.usual.get_or_insert_with(|| Paging::SMALL.swap_in());
            drop_spares();
            // SAFETY: any thread may call it at any time.
            unsafe { mi_arenas_purge() };
        } else if resident_bytes < budget / 100 * SHRUNK_PERCENT {
            self.usual.take().map(Paging::swap_in);
        }
    }
}

struct Paging {
    least_given_back_kib: c_long,
    /// Without this, the kernel would join what is left of a huge page into a whole one again.
    forbids_huge_pages: bool,
}

impl Paging {
    const SMALL: Self = Self { least_given_back_kib: SLICE_KIB, forbids_huge_pages: true };

    /// Returns the settings that it replaces. They are this process's alone.
    fn swap_in(self) -> Self {
        let replaced = Self {
            least_given_back_kib: mimalloc::option_get(mi_option_arena_purge_min_size),
            forbids_huge_pages: transparent_huge_pages_are_disabled().unwrap_or(false),
        };
        mimalloc::option_set(mi_option_arena_purge_min_size, self.least_given_back_kib);
        // A refusal costs only memory.
        disable_transparent_huge_pages(self.forbids_huge_pages).ok();
        replaced
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout};

    use super::*;
    use crate::Allocator;

    const MIB: usize = 1 << 20;

    /// Like the buffers of many connections, among which a few cached rows stay.
    fn leave_a_peak_behind(bytes: usize) {
        let layout = Layout::new::<[u8; 8 << 10]>();
        // SAFETY: each block is written within its size, and freed at most once.
        unsafe {
            let blocks = Vec::from_iter((0..bytes / layout.size()).map(|_| Allocator.alloc(layout)));
            blocks.iter().for_each(|block| block.write_bytes(1, layout.size()));
            for mib in blocks.chunks(MIB / layout.size()) {
                mib[1..].iter().for_each(|&block| Allocator.dealloc(block, layout));
            }
        }
    }

    #[test]
    fn a_peak_is_given_back_beyond_the_allowance_and_huge_pages_return_once_the_node_has_shrunk() {
        let forbids_huge_pages = || transparent_huge_pages_are_disabled().unwrap();
        let (mut allowance, forbade_them) = (MemoryBound::new(200 * MIB, 100 * MIB, 4), forbids_huge_pages());
        let mut drops_spares = |mib, busy_cores: u32| {
            let mut drops = false;
            allowance.look(mib * MIB, busy_cores * LOOK, || drops = true);
            drops
        };
        let before = resident_bytes().unwrap();
        leave_a_peak_behind(400 * MIB);
        assert!(!drops_spares(149, 0) && forbids_huge_pages() == forbade_them);

        assert!(drops_spares(151, 4));
        let kept_mib = resident_bytes().unwrap().saturating_sub(before) / MIB;
        assert!(kept_mib < 200, "{kept_mib} MiB are kept");
        assert!(!drops_spares(126, 0) && forbids_huge_pages());
        assert!(!drops_spares(124, 0) && forbids_huge_pages() == forbade_them);

        assert!(!(0..100).any(|_| drops_spares(100, 2)));
        assert!(!drops_spares(299, 2) && drops_spares(301, 2), "a busy node may keep more");
    }
}
