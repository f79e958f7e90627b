//! How much more a store's work weighs because its machine is slow, or busy with something else.
//!
//! Requests say nothing of what they cost a machine, so the machines' own strain corrects the weights. A
//! handicap rises once a machine has long been far more strained than the others, until work moves off it. It
//! falls only once the machine is clearly better off than they are, and unless by far, slowly, so that the work
//! does not come straight back. Machines that are all equally strained, as on one host, keep the handicaps they have.

use tidewell_model::{HashMap, Millis, NodeId, mark};

use super::fleet::{Fleet, NO_HANDICAP};

/// In the units of [`crate::Activity::strain`]. Below this, a machine has room whatever the others do.
const STRAINED: u64 = 900;
const CALM: u64 = 450;
/// From here on a machine is hardly ever idle, and its spaces wait.
const SATURATED: u64 = 1_700;
const FULL: u64 = 2_000;
/// How far from the mean a machine's strain must be to change anything.
const MARGIN: u64 = 150;
/// Enough for a store to lead nothing.
const MAX_HANDICAP: u64 = 6_000;
/// A move costs cold caches, so a burst is sat out. Each move begins this wait anew.
const PATIENCE: Millis = 20_000;
/// Time at saturation counts this many times.
const URGENCY: u64 = 4;
/// A break in the strain takes back this many times its length. It does not undo the wait, since a machine near
/// the threshold dips below it every few seconds.
const RECOVERY: u64 = 2;
const RISE_PER_S: u64 = 500;
const FALL_PER_S: u64 = 10;
/// A machine that is this far below the mean has room for a leadership, however slow it is.
const AMPLE_MARGIN: u64 = 3 * MARGIN;
const AMPLE_FALL_PER_S: u64 = 250;
const STEP: Millis = 1_000;

/// Whether a machine should be spared what it might take from another.
pub(super) fn is_worse_off(strain: u64, other: u64) -> bool {
    is_strained(strain) && strain > other + MARGIN / 2
}

/// Whether the machine has so little room that who takes its work matters more than an even count.
pub(super) fn is_strained(strain: u64) -> bool {
    strain > STRAINED
}

#[derive(Clone, Copy, Debug)]
struct Case {
    handicap: u64,
    /// How much of the patience it has used up, while its machine led so many shards.
    strained_for: Millis,
    leads: u64,
}

#[derive(Debug, Default)]
pub(super) struct Handicaps {
    by_store: HashMap<NodeId, Case>,
    step_at: Millis,
}

impl Handicaps {
    /// Follows the tally, and puts the handicaps on the fleet's scales.
    pub fn apply(&mut self, now: Millis, fleet: &mut Fleet) {
        if now >= self.step_at {
            self.step_at = now + STEP;
            self.step(fleet);
        }
        fleet.set_handicaps(|node| self.case(node).handicap);
    }

    fn case(&self, node: NodeId) -> Case {
        self.by_store.get(&node).copied().unwrap_or(Case { handicap: NO_HANDICAP, strained_for: 0, leads: 0 })
    }

    fn step(&mut self, fleet: &Fleet) {
        let mean = fleet.strains().map(|(_, strain)| strain).sum::<u64>() / fleet.open_stores();
        let mean_leads = fleet.plain_mean_of_leads();
        let next = |(node, strain): (NodeId, u64)| {
            let (case, leads) = (self.case(node), fleet.count_leads_on_machine(node));
            // Extra leaderships explain some strain. Passing those on would only strain the next machine.
            let explained =
                fleet.excess_of_machine(node, mean_leads) * mean.min(FULL.saturating_sub(mean)) / 2_000;
            // One of a few leaderships is so much work that passing it on would leave the next machine worse off.
            let margin = MARGIN.max(mean / (2 * leads.max(2)));
            let stands_out = is_strained(strain) && strain > mean + explained + margin;
            let strained_for = match stands_out {
                _ if leads < case.leads => 0,
                true if strain >= SATURATED => case.strained_for + URGENCY * STEP,
                true => case.strained_for + STEP,
                false => case.strained_for.min(PATIENCE).saturating_sub(RECOVERY * STEP),
            };
            // One store of a machine sheds at a time, since that may be enough.
            let handicap = if strained_for > PATIENCE && fleet.leads_most_on_machine(node) {
                mark!("a strained store gets a handicap");
                MAX_HANDICAP.min(case.handicap + RISE_PER_S)
            } else if strain + AMPLE_MARGIN < mean {
                NO_HANDICAP.max(case.handicap - AMPLE_FALL_PER_S)
            } else if strain < CALM || strain + MARGIN < mean {
                NO_HANDICAP.max(case.handicap - FALL_PER_S)
            } else {
                case.handicap
            };
            (node, Case { handicap, strained_for, leads })
        };
        self.by_store = fleet.strains().map(next).collect();
    }
}
