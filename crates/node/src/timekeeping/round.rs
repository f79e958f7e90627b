//! What follows from clocks that were all read after one moment.
//!
//! If at most `n` clocks are wrong, any `n + 1` include a right one. So the time is no earlier than the earliest of the
//! `n + 1` latest, and no later than the latest of the `n + 1` earliest. Fewer clocks prove nothing.

use std::collections::BTreeMap;

use tidewell_model::{Doubt, Millis, Text};

use crate::clock::Bounds;

#[derive(Default)]
pub(super) struct Round {
    pub number: u64,
    pub began_at: Millis,
    /// By machine. Each is as wide as its round trip was long.
    pub clocks: BTreeMap<Text, Bounds>,
    /// The narrowest bounds that another node has found for this round.
    pub finding: Option<Bounds>,
}

/// Whether more answers could not lessen the doubt.
pub(super) fn is_tight(bounds: Bounds) -> bool {
    bounds.width() <= Doubt::SLACK
}

impl Round {
    /// `own` is this machine's clock, if it has a say.
    pub fn bounds(&self, own: Option<Bounds>, wrong: usize) -> Option<Bounds> {
        let (mut lows, mut highs): (Vec<_>, Vec<_>) =
            self.clocks.values().chain(&own).map(|clock| (clock.earliest, clock.latest)).unzip();
        let place = lows.len().checked_sub(wrong + 1)?;
        let (low, high) = (*lows.select_nth_unstable(place).1, *highs.select_nth_unstable(wrong).1);
        // They cross if the clocks are split in halves.
        Some(Bounds::at(low).join(Bounds::at(high)))
    }

    pub fn take_finding(&mut self, finding: Bounds) {
        self.finding = narrowest(self.finding, Some(finding));
    }
}

pub(super) fn narrowest(one: Option<Bounds>, other: Option<Bounds>) -> Option<Bounds> {
    one.into_iter().chain(other).min_by_key(|bounds| bounds.width())
}
