//! Finds out which copies a bad file spares.
//!
//! Another store may have room for its repair only if it deletes its old state, for which it needs this store's word.
//! And this store is rid of its bad file only after that repair.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Disk;
use super::rocks::{Rereader, Rocks};
use super::scrub::Copies;
use crate::command::Territory;

/// In bytes a second, as much as a store reads for the snapshots that it sends.
const RATE: f64 = (64 << 20) as f64;
pub(super) const POLL: Duration = Duration::from_secs(1);
/// Reads that fail take at most about this part of the time.
pub(super) const FAILING_SHARE: u32 = 10;

pub(super) fn pace(bytes: u64) {
    std::thread::sleep(Duration::from_secs_f64(bytes as f64 / RATE));
}

pub struct Voucher(Arc<Rocks>);

impl Voucher {
    pub fn of(disk: &Disk) -> Self {
        Self(disk.engine.rocks.clone())
    }

    pub fn watch(&self, copies: &impl Copies) -> ! {
        loop {
            std::thread::sleep(POLL + self.read_unproved(copies) * FAILING_SHARE);
        }
    }

    /// Returns the time that it has spent in vain.
    pub fn read_unproved(&self, copies: &impl Copies) -> Duration {
        let (rocks, mut wasted) = (&self.0, Duration::ZERO);
        if rocks.bad_file().is_none() {
            return wasted;
        }
        for copy in copies.list().into_iter().filter(|copy| copy.has_state && !copy.damaged) {
            // With fewer copies, nobody gives up a state.
            let Some(route) = copy.route.filter(|route| route.replicas.len() >= 3) else { continue };
            let (territory, began) = (Territory::of(copy.group, route.range), Instant::now());
            let read = || Rereader::new(rocks.clone()).reread(territory, &pace).is_ok();
            if !rocks.readable_copies().contains(&copy.group) && !rocks.prove_readable(copy.group, read) {
                wasted += began.elapsed();
            }
        }
        wasted
    }
}
