//! What other machines' clocks have lately shown, and what follows from that.
//!
//! If at most `n` clocks are wrong, any `n + 1` include a right one. So the time is no earlier than the earliest of the
//! `n + 1` latest, and no later than the latest of the `n + 1` earliest. Fewer clocks prove nothing.

use std::collections::BTreeMap;

use tidewell_model::cluster::Sighting;
use tidewell_model::time::{Bounds, Origin};
use tidewell_model::{Doubt, Millis, Text};

/// The newest sighting of each machine's clock.
#[derive(Default)]
pub(super) struct Sightings(BTreeMap<Text, Sighting>);

impl Sightings {
    /// Returns whether the machine is a new one.
    pub fn add(&mut self, machine: &Text, sighting: Sighting) -> bool {
        let Some(known) = self.0.get_mut(machine) else {
            return self.0.insert(machine.clone(), sighting).is_none();
        };
        if (sighting.after, known.clock.width()) > (known.after, sighting.clock.width()) {
            *known = sighting;
        }
        false
    }

    pub fn of(&self, machine: &Text) -> Option<Sighting> {
        self.0.get(machine).copied()
    }

    pub fn all(&self) -> impl Iterator<Item = Sighting> {
        self.0.values().copied()
    }

    pub fn clocks(&self) -> impl Iterator<Item = (&Text, Bounds)> {
        self.0.iter().map(|(machine, it)| (machine, it.clock))
    }

    pub fn retain(&mut self, keeps: impl Fn(&Sighting) -> bool) {
        self.0.retain(|_, sighting| keeps(sighting));
    }
}

#[derive(Clone, Copy)]
pub(super) struct Proof {
    pub bounds: Bounds,
    /// The late bound rests on clocks that were all read after this, so it holds for every earlier moment.
    pub after: Millis,
}

impl Proof {
    /// From clocks of which at most `wrong` are wrong.
    pub fn among(clocks: &[Sighting], wrong: usize) -> Option<Self> {
        let place = clocks.len().checked_sub(wrong + 1)?;
        let (mut lows, mut highs): (Vec<_>, Vec<_>) =
            clocks.iter().map(|it| (it.clock.earliest, it.clock.latest)).unzip();
        let (low, high) = (*lows.select_nth_unstable(place).1, *highs.select_nth_unstable(wrong).1);
        // They cross if the clocks are split in halves.
        let bounds = Bounds::at(low).join(Bounds::at(high));
        let latest = bounds.latest.max(bounds.earliest + Doubt::SLACK as i64);
        let mut moments =
            Vec::from_iter(clocks.iter().filter(|it| it.clock.latest <= latest).map(|it| it.after));
        let after = *moments.select_nth_unstable_by(wrong, |one, other| other.cmp(one)).1;
        Some(Self { bounds, after })
    }

    /// If over `wrong` clocks contradict it, too many are wrong for it to hold. It then does not rule out the time on
    /// which they last `agreed`, while one still shows that.
    pub fn unless_refuted(self, clocks: &[Sighting], wrong: usize, agreed: Origin) -> Self {
        let agreed = Bounds::at(agreed);
        let opposed = || clocks.iter().filter(|it| !it.clock.may_agree_with(self.bounds));
        let is_refuted = !agreed.may_agree_with(self.bounds) && opposed().count() > wrong;
        let keepers = opposed().filter(|it| is_refuted && it.clock.may_agree_with(agreed));
        Self { bounds: keepers.fold(self.bounds, |bounds, it| bounds.join(it.clock)), ..self }
    }
}
