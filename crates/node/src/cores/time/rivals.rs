//! The times that may be right if most clocks are wrong: those of outvoted clocks, and those that most have jumped from.

use std::collections::BTreeMap;

use tidewell_model::time::{Bounds, Origin};
use tidewell_model::{Millis, Text};

use super::verdict::{Verdict, agree};

/// For a time that no clock is heard to show any more.
const REMEMBERED_FOR: Millis = 300_000;

/// Each comes with when it was last shown.
#[derive(Default)]
pub(super) struct Rivals {
    outvoted: BTreeMap<Text, (Bounds, Millis)>,
    /// What those clocks showed before they jumped.
    former: BTreeMap<Text, (Bounds, Millis)>,
    left: Option<(Bounds, Millis)>,
    last_known: Option<Origin>,
}

impl Rivals {
    /// A clock is forgotten as soon as it shows a time that is known.
    pub fn on_sighting(&mut self, machine: &Text, clock: Bounds, verdict: &Verdict, now: Millis) {
        if !clock.may_agree_with(Bounds::at(verdict.likeliest)) {
            if let Some((last, _)) = self.outvoted.insert(machine.clone(), (clock, now))
                && !last.may_agree_with(clock)
            {
                let shown = self.former.get(machine).map_or(last, |it| it.0.join(last));
                self.former.insert(machine.clone(), (shown, now));
            }
        } else if verdict.is_sure() {
            self.outvoted.remove(machine);
            self.former.remove(machine);
        }
    }

    pub fn on_known(&mut self, origin: Origin, now: Millis) {
        if let Some(before) = self.last_known.replace(origin).filter(|&it| !agree(it, origin)) {
            let before = Bounds::at(before);
            self.left = Some((self.left.map_or(before, |it| it.0.join(before)), now));
        }
    }

    pub fn span(&mut self, now: Millis) -> Option<Bounds> {
        let is_recent = |it: &(Bounds, Millis)| now < it.1 + REMEMBERED_FOR;
        self.outvoted.retain(|_, it| is_recent(it));
        self.former.retain(|_, it| is_recent(it));
        self.left = self.left.filter(is_recent);
        self.outvoted
            .values()
            .chain(self.former.values())
            .chain(&self.left)
            .map(|it| it.0)
            .reduce(Bounds::join)
    }
}
