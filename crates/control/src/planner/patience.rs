//! How much harm a store bears before it is relieved. Nothing tells a spell that will pass from the start of one that will
//! last, except the spells that the cluster has seen. See `journal/spells.md`.

use tidewell_model::Millis;

use crate::protocol::{Appetite, Remarks};

/// How long work waits, in milliseconds, times the seconds for which it does.
type Harm = f64;

/// About what a handover and its way back cost.
const LEAST: Harm = 150.0;
/// Waits of 50 ms reach this in 50 s, and refusals in two.
const MOST: Harm = 2_500.0;
/// A spell must do this many times the harm of the worst that has passed.
const MARGIN: f64 = 3.0;
const HALF_LIFE: f64 = 600_000.0;
/// Each further handover in a spell takes this part of the patience again. Beyond the most, the harm is known to last, and
/// it is this part of the least.
const FURTHER: f64 = 1.0 / 3.0;
/// A spell is over once its store has wanted more work for this long.
const OVER_AFTER: Millis = 3_000;

/// A theft of so many thousandths has passed once it has halved.
const LEAST_THEFT: u16 = 100;
/// As a mean over some seconds. Such spells last for half a minute or more, and each does more harm than a handover.
const HEAVY_THEFT: u16 = 300;

/// The time since a store was last calm.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Spell {
    harm: Harm,
    calm_for: Millis,
    /// What its host takes from it now.
    stolen: u16,
    /// The harm when it last had the chance of a first handover. Without one, all stores were slow, and there was no choice.
    withstood: Harm,
    /// The harm at its last handover.
    relieved_at: Option<Harm>,
}

impl Spell {
    pub fn observe(
        &mut self,
        elapsed: Millis,
        appetite: Appetite,
        remarks: &Remarks,
        patience: &mut Patience,
    ) {
        self.harm += f64::from(remarks.strain) * elapsed as f64 / 1e3;
        self.stolen = remarks.stolen;
        self.calm_for = if appetite == Appetite::Willing { self.calm_for + elapsed } else { 0 };
        if self.calm_for >= OVER_AFTER {
            patience.learned = patience.learned.max(MARGIN * std::mem::take(self).withstood).min(MOST);
        }
    }

    /// Another store could take one of its shards now.
    pub fn note_chance(&mut self) {
        if self.relieved_at.is_none() {
            self.withstood = self.harm;
        }
    }

    pub fn note_relief(&mut self) {
        self.relieved_at = Some(self.harm);
    }
}

/// The most that a machine's host has taken from it, since its last theft passed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Theft(u16);

impl Theft {
    /// Hosts that steal in spells show so before any has done harm.
    pub fn observe(&mut self, stolen: u16, patience: &mut Patience) {
        if self.0 >= LEAST_THEFT && stolen < self.0 / 2 {
            (self.0, patience.learned) = (0, MOST);
        }
        self.0 = self.0.max(stolen);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Patience {
    learned: Harm,
}

impl Patience {
    pub fn fade(&mut self, elapsed: Millis) {
        self.learned *= 0.5_f64.powf(elapsed as f64 / HALF_LIFE);
    }

    pub fn is_worn_out_by(self, spell: &Spell) -> bool {
        let patience = if spell.stolen >= HEAVY_THEFT { LEAST } else { self.learned.max(LEAST) };
        let further = |harm: Harm| (harm + FURTHER * patience).min(harm.max(MOST) + FURTHER * LEAST);
        spell.harm >= spell.relieved_at.map_or(patience, further)
    }
}
