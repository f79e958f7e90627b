//! The trace of a missed suspend: clocks that have fallen behind. At least two agree with each stamp, so one is no sign.

use std::collections::BTreeMap;

use tidewell_model::time::{Bounds, Origin};
use tidewell_model::{Doubt, Millis, Text, UnixMs};

struct Straggler {
    fell_at: UnixMs,
    is_behind: bool,
}

#[derive(Default)]
pub(super) struct Stragglers {
    machines: BTreeMap<Text, Straggler>,
    /// Two machines have been found to have fallen behind at this time or later.
    pub two_since: UnixMs,
}

impl Stragglers {
    pub fn on_sighting(&mut self, machine: &Text, clock: Bounds, known: Origin, now: Millis) {
        let is_behind = |origin: Origin| origin + (Doubt::TOLERANCE as Origin) < known;
        if let Some(straggler) = self.machines.get_mut(machine).filter(|it| it.is_behind) {
            // A slow answer does not show that it has caught up.
            straggler.is_behind = is_behind(clock.earliest);
        } else if is_behind(clock.latest) {
            let others = self.machines.iter().filter(|it| it.0 != machine);
            self.two_since = others.map(|it| it.1.fell_at).max().unwrap_or(0);
            let fell_at = now.saturating_add_signed(known);
            self.machines.insert(machine.clone(), Straggler { fell_at, is_behind: true });
        }
    }
}
