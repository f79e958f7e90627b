//! Slows down events that multiply.
//!
//! A client that posts too much is refused, but work that a space makes for itself has no such valve: it
//! would take all that the stores can do. So a run far from any client is charged for each event that it
//! causes beyond the one that it ends, if its space is already behind, and a thread's spaces share one
//! allowance for those. A chain of any length pays nothing, nor does a wide scatter near its client, nor
//! a space that keeps up.
//!
//! Only growth counts: an event that causes none pays one back. And only the programs that have run up the debt
//! wait for it. So a job that makes its work a page at a time is held just until that page has been worked off.
//!
//! A delay starts a new count of hops, so events that multiply through timers never seem far. Instead
//! each timer that fires in a space lets the events that descend from timers set one for nothing. So periodic
//! jobs pay nothing either, by however many steps they set themselves again, unless their number grows.

use tidewell_model::event::{Event, Source};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::Effect;
use tidewell_model::{Millis, limits};

use crate::context::Context;
use crate::space::Space;

const FAR_HOPS: u32 = 4;
/// The queued events of a space that is behind.
const BEHIND: usize = 256;
const SURPLUS_PER_MS: isize = 1;
/// How much unused allowance is kept.
const BURST: Millis = 1_000;
/// A space pays in parts of this size, so that its waves are neither large nor many.
const INSTALMENT: isize = 32;
/// Events that have ended may pay for one run's effects that come later.
const MAX_CREDIT: isize = limits::RUN_EFFECTS as isize;
/// Timers that never set another must not pay for a runaway that comes hours later.
const MAX_FREE_TIMERS: usize = 100_000;

#[derive(Default)]
pub struct Growth {
    debt: isize,
    /// Timers that have fired and that no other has replaced yet.
    free_timers: usize,
    /// When the allowance pays the next instalment.
    pub pays_at: Option<Millis>,
}

impl Growth {
    /// How many more events there may be after a run than before it.
    fn surplus(&mut self, event: &Event, effects: &[Effect], writes: usize) -> usize {
        let timers =
            effects.iter().filter(|effect| matches!(effect, Effect::Send { delay_ms: 1.., .. })).count();
        let others = match event.source {
            Source::User { .. } | Source::Timers => return 0,
            _ if event.hops.total() < FAR_HOPS => 0,
            Source::Change => effects.len() - timers + writes,
            Source::Effect { .. } | Source::Reply => effects.len() - timers,
        };
        if !event.hops.after_a_delay {
            return (timers + others).saturating_sub(1);
        }
        let free = MAX_FREE_TIMERS.min(self.free_timers + usize::from(event.hops == Hops::AFTER_A_DELAY));
        self.free_timers = free.saturating_sub(timers);
        timers.saturating_sub(free) + others.saturating_sub(1)
    }
}

impl Space {
    pub(in crate::space) fn charge_for_growth(
        &mut self,
        cx: &mut Context,
        event: &Event,
        effects: &[Effect],
        writes: usize,
    ) {
        let surplus = self.growth.surplus(event, effects, writes) as isize;
        if surplus > 0 && self.queue.len() >= BEHIND {
            self.growth.debt += surplus;
            if self.growth.debt >= INSTALMENT {
                self.queue.hold(&event.program);
            }
        } else if effects.is_empty() && matches!(event.source, Source::Effect { .. } | Source::Reply) {
            self.growth.debt = (self.growth.debt - 1).max(-MAX_CREDIT);
        }
        self.pay_for_growth(cx);
    }

    pub(in crate::space) fn pay_for_growth(&mut self, cx: &mut Context) {
        let growth = &mut self.growth;
        loop {
            if growth.pays_at.take_if(|at| *at <= cx.now).is_some() {
                growth.debt -= INSTALMENT;
            }
            if growth.pays_at.is_some() || growth.debt < INSTALMENT {
                break;
            }
            let cost = (INSTALMENT / SURPLUS_PER_MS) as Millis;
            cx.growth_paid_until = cx.growth_paid_until.max(cx.now.saturating_sub(BURST)) + cost;
            growth.pays_at = Some(cx.growth_paid_until);
            cx.stats.growth_rests += u64::from(cx.growth_paid_until > cx.now);
        }
        if growth.debt < INSTALMENT {
            self.queue.release_held();
        }
    }
}
