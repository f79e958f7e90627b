//! One runner's idle machines that hold an image, and the choice of which to overwrite.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Image, Machine};
use crate::runner::PAUSED_RUN_BYTES;

/// Each lending searches them.
const MAX_RESIDENTS: usize = 64;
const STALE_AFTER: Duration = Duration::from_secs(1);

/// The one that was used last is last.
#[derive(Default)]
pub struct Residents(Vec<Resident>);

struct Resident {
    machine: Box<Machine>,
    image: Arc<Image>,
    used_at: Instant,
    bytes: usize,
}

impl Residents {
    /// The machine that holds `image`, or else one to overwrite. `None` if there is room for another.
    ///
    /// It overwrites the latest whose image has served only one run. So a long tail of sources passes through one
    /// machine, which stays in the processor's caches, and does not push out the sources that recur.
    pub fn take(&mut self, image: &Arc<Image>, budget: usize) -> Option<Box<Machine>> {
        let own = self.0.iter().rposition(|it| Arc::ptr_eq(&it.image, image));
        let index = own.or_else(|| {
            if self.0.first()?.used_at.elapsed() > STALE_AFTER {
                return Some(0);
            }
            let has_room =
                self.0.len() < MAX_RESIDENTS && self.bytes() + PAUSED_RUN_BYTES + image.byte_len() <= budget;
            (!has_room).then(|| self.0.iter().rposition(|it| !it.machine.has_reused_image).unwrap_or(0))
        })?;
        Some(self.0.remove(index).machine)
    }

    /// The latest is kept whatever its size.
    pub fn keep(&mut self, mut machine: Box<Machine>, image: Arc<Image>, budget: usize) {
        let bytes =
            PAUSED_RUN_BYTES + machine.image_bytes + machine.stale_code_bytes() + machine.used_bytes();
        self.0.push(Resident { machine, image, used_at: Instant::now(), bytes });
        while self.0.len() > MAX_RESIDENTS || (self.0.len() > 1 && self.bytes() > budget) {
            self.0.remove(0);
        }
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|it| it.bytes).sum()
    }
}
