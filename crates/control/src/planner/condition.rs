//! What the planner remembers of a store from round to round. A new controller starts without it, which only delays or repeats a move.

use tidewell_model::cluster_history::Reason;
use tidewell_model::{BootId, Millis};

use super::patience::{Patience, Spell, Theft};
use super::policy::Policy;
use super::smoothed;
use crate::protocol::{Activity, Appetite};

/// A store that has been relieved gets its share back only while it is less busy than this.
pub(super) const ROOMY: f64 = 0.65;
/// Or once it has had this much slack for a while, which is twice as long after each further relief.
const AT_EASE: f64 = 0.24;
/// One of these parts passes during the lag itself.
const RECOVERY_PER_LAG: Millis = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Condition {
    boot: BootId,
    /// It has been named as lost, and has not started since.
    pub is_written_off: bool,
    /// Since it was last missed.
    pub up_for: Millis,
    /// The share of the time in which its cores have lately been busy, and the share in which they ran this process.
    pub busy: f64,
    pub own_busy: f64,
    /// The share that it could still give, going by its queues.
    pub slack: f64,
    /// For how much longer its queues have lately waited than not.
    pub waited_for: Millis,
    /// For how long it has wanted no further shard to lead.
    pub sated_for: Millis,
    pub full_for: Millis,
    pub spell: Spell,
    theft: Theft,
    /// For so much longer, it has too lately been overloaded, or behind its leaders, to be handed a shard.
    pub recovers_for: Millis,
    relieved_until: Option<Millis>,
    /// The spells in which it has been relieved, and for how much longer it has since been at ease than not.
    reliefs: u32,
    at_ease_for: Millis,
    /// Until then it relieves another only with ample slack, or a nearly full cluster would pass its shards round.
    pub spared_until: Millis,
    /// One of its copies was stuck. Until then it gets a copy only if no other store can make up for a loss.
    pub shunned_until: Millis,
    /// It has had far less than its share of copies, and the moves that mend that have not ended.
    pub is_filling: bool,
}

impl Condition {
    pub fn observe(
        &mut self,
        elapsed: Millis,
        boot: BootId,
        activity: &Activity,
        policy: &Policy,
        patience: &mut Patience,
    ) {
        let [busy, own_busy] = [activity.busy, activity.remarks.own_busy].map(|it| f64::from(it) / 1e3);
        if self.boot != boot {
            *self = Self { boot, busy, own_busy, is_filling: self.is_filling, ..Self::default() };
        }
        self.up_for += elapsed;
        self.busy = smoothed(self.busy, busy, elapsed);
        self.own_busy = smoothed(self.own_busy, own_busy, elapsed);
        self.slack = f64::from(activity.remarks.slack) / 1e3;
        let appetite = activity.appetite();
        self.spell.observe(elapsed, appetite, &activity.remarks, patience);
        self.theft.observe(activity.remarks.stolen, patience);
        self.waited_for = match appetite {
            Appetite::Overloaded => (self.waited_for + elapsed).min(policy.lasting),
            Appetite::Sated | Appetite::Willing => self.waited_for.saturating_sub(elapsed),
        };
        self.recovers_for = match appetite {
            Appetite::Overloaded => self.recovers_for.max(policy.rest),
            Appetite::Sated | Appetite::Willing => self.recovers_for.saturating_sub(elapsed),
        };
        self.at_ease_for = match self.slack >= AT_EASE {
            true => self.at_ease_for + elapsed,
            false => self.at_ease_for.saturating_sub(elapsed),
        };
        self.relieved_until.take_if(|_| self.at_ease_for >= (policy.lasting / 4) << self.reliefs);
        self.sated_for = if appetite == Appetite::Willing { 0 } else { self.sated_for + elapsed };
        self.full_for = if activity.room == Some(0) { self.full_for + elapsed } else { 0 };
    }

    /// Most of its copies have not kept up for so long. A store that cannot follow cannot lead, however idle it is.
    pub fn note_lag(&mut self, elapsed: Millis, policy: &Policy) {
        self.recovers_for = (self.recovers_for + RECOVERY_PER_LAG * elapsed).min(policy.lasting / 2);
    }

    /// It has been relieved of work, and gets more only to relieve another.
    pub fn is_relieved(&self, now: Millis) -> bool {
        self.relieved_until.is_some_and(|until| now < until || self.busy > ROOMY)
    }

    /// An order takes a leadership or a copy from the store.
    pub fn give_up(&mut self, now: Millis, reason: Reason, policy: &Policy) {
        if matches!(reason, Reason::Waiting | Reason::Overload) {
            self.reliefs = (self.reliefs + u32::from(!self.is_relieved(now))).min(8);
            self.at_ease_for = 0;
            self.spell.note_relief();
            (self.relieved_until, self.spared_until) =
                (Some(now + policy.respite()), now + policy.lasting / 2);
        }
        match reason {
            Reason::Overload => self.waited_for = policy.lasting.saturating_sub(policy.rest),
            Reason::Stuck => self.shunned_until = now + policy.respite(),
            _ => {}
        }
    }
}
