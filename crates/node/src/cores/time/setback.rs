//! When most clocks go back, nodes must follow them: they may have been set right. They may also have gone wrong
//! together, and soon return. So the time that they have left is remembered for a while.

use tidewell_model::time::Origin;
use tidewell_model::{Doubt, Millis, UnixMs};

use super::verdict::agree;

const REMEMBERED_FOR: Millis = 3_600_000;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Setback {
    last_known: Option<Origin>,
    /// The latest time that was left, and when it is forgotten.
    left: Option<(Origin, Millis)>,
    /// When they last came back to that very time.
    pub returned_at: UnixMs,
}

fn fall(from: Origin, to: Origin) -> Millis {
    Millis::try_from(from - to).ok().filter(|&fall| fall > Doubt::TOLERANCE).unwrap_or(0)
}

impl Setback {
    pub fn on_known(&mut self, origin: Origin, mono: Millis) {
        let Some(last) = self.last_known.replace(origin) else { return };
        let left = last + self.at(last, mono) as Origin;
        if fall(last, origin) > 0 {
            self.left = Some((left, mono + REMEMBERED_FOR));
        } else if left != last && agree(left, origin) {
            self.returned_at = mono.saturating_add_signed(origin);
        }
    }

    pub fn at(self, origin: Origin, mono: Millis) -> Millis {
        self.left.filter(|&(_, until)| mono < until).map_or(0, |(left, _)| fall(left, origin))
    }
}
