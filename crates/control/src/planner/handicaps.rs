//! How much more a store's work weighs because its machine is slow, or busy with something else.
//!
//! Requests say nothing of what they cost a machine, so the machines' own strain corrects the weights. A
//! handicap rises while a machine is far more strained than the others, until work has moved off it. It falls
//! only once the machine is clearly better off than they are, and slowly, so that the work does not come
//! straight back. Machines that are all equally strained, as on one host, keep the handicaps they have.

use tidewell_model::{HashMap, Millis, NodeId};

use super::fleet::{Fleet, NO_HANDICAP};

/// In the units of [`crate::Activity::strain`]. Below this, a machine has room whatever the others do.
const STRAINED: u64 = 900;
const CALM: u64 = 450;
const FULL: u64 = 2_000;
/// How far from the mean a machine's strain must be to change anything.
const MARGIN: u64 = 150;
/// Enough for a store to lead nothing, and to hold half the copies that others do.
const MAX_HANDICAP: u64 = 6_000;
const RISE_PER_S: u64 = 100;
const FALL_PER_S: u64 = 10;
const STEP: Millis = 1_000;

/// Whether a machine should be spared what it might take from another.
pub(super) fn is_worse_off(strain: u64, other: u64) -> bool {
    strain > STRAINED.max(other + MARGIN / 2)
}

#[derive(Debug, Default)]
pub(super) struct Handicaps {
    by_store: HashMap<NodeId, u64>,
    step_at: Millis,
}

impl Handicaps {
    /// Follows the tally, and puts the handicaps on the fleet's scales.
    pub fn apply(&mut self, now: Millis, fleet: &mut Fleet) {
        if now >= self.step_at {
            self.step_at = now + STEP;
            self.step(fleet);
        }
        fleet.set_handicaps(|node| self.of(node));
    }

    fn of(&self, node: NodeId) -> u64 {
        self.by_store.get(&node).copied().unwrap_or(NO_HANDICAP)
    }

    fn step(&mut self, fleet: &Fleet) {
        let mean = fleet.strains().map(|(_, strain)| strain).sum::<u64>() / fleet.open_stores();
        let mean_leads = fleet.plain_mean_of_leads();
        let next = |(node, strain): (NodeId, u64)| {
            let handicap = self.of(node);
            // Extra leaderships explain some strain. Passing those on would only strain the next machine.
            let explained =
                fleet.excess_of_machine(node, mean_leads) * mean.min(FULL.saturating_sub(mean)) / 2_000;
            // One store of a machine sheds at a time, since that may be enough.
            let may_rise =
                strain > STRAINED.max(mean + explained + MARGIN) && fleet.leads_most_on_machine(node);
            match strain {
                _ if may_rise => (node, MAX_HANDICAP.min(handicap + RISE_PER_S)),
                _ if strain < CALM || strain + MARGIN < mean => {
                    (node, NO_HANDICAP.max(handicap - FALL_PER_S))
                }
                _ => (node, handicap),
            }
        };
        self.by_store = fleet.strains().map(next).collect();
    }
}
