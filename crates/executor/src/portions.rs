//! How much of the backlogs that spaces make for themselves may be under way on one thread. See `scheduler/spare`.

use tidewell_model::Millis;

/// How much longer than at best a commit may take.
const SLACK: Millis = 10;
/// The best time is taken to grow by a millisecond in this long, in case the disk or the network has slowed.
const AGEING: Millis = 500;
/// In runs, and their writes and effects.
const LEAST_WINDOW: usize = 256;
const MOST_WINDOW: usize = 8_192;

/// The portions of all a thread's spaces together, so that more runaways do not get more.
pub struct Portions {
    size: usize,
    resized_at: Millis,
    /// The shortest wait for a commit, and when it was seen.
    best: Option<(Millis, Millis)>,
}

impl Default for Portions {
    fn default() -> Self {
        Self { size: MOST_WINDOW / 4, resized_at: 0, best: None }
    }
}

impl Portions {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn on_commit(&mut self, asked_at: Millis, now: Millis) {
        let wait = now - asked_at;
        let best = self.best.map_or(wait, |(best, at)| best + (now - at) / AGEING);
        if wait <= best {
            self.best = Some((wait, now));
        }
        // An earlier portion says nothing about the present size.
        if asked_at >= self.resized_at {
            let size = if wait > best + SLACK { self.size / 2 } else { self.size + self.size / 4 };
            (self.size, self.resized_at) = (size.clamp(LEAST_WINDOW, MOST_WINDOW), now);
        }
    }
}
