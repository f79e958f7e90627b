//! Slows down events that multiply.
//!
//! A client that posts too much is refused, but work that a space makes for itself has no such valve: it
//! would take all that the stores can do. So a run far from any client is charged for each event that it
//! causes beyond the one that it ends, if its space is already behind, and a thread's spaces share one
//! allowance for those. A chain of any length pays nothing, nor does a wide scatter near its client, nor
//! a space that keeps up.

use tidewell_model::event::{Event, Source};
use tidewell_model::outbox::Effect;
use tidewell_model::{Millis, limits};

use super::Space;
use crate::context::Context;

const FAR_HOPS: u8 = 4;
/// The queued events of a space that is behind.
const BEHIND: usize = 256;
const SURPLUS_PER_MS: usize = 1;
/// How much unused allowance is kept.
const BURST: Millis = 1_000;
/// A space pays in parts of this size, so that its waves are neither large nor many.
const INSTALMENT: usize = 32;

#[derive(Default)]
pub struct Growth {
    unpaid: usize,
    /// It starts no handler before this.
    pub rests_until: Option<Millis>,
}

/// How many more events there may be after a run than before it.
fn surplus(event: &Event, effects: &[Effect], writes: usize) -> usize {
    // A long delay starts a new count of hops, so such events never seem far.
    let starts_anew = |effect: &&Effect| matches!(effect, Effect::Send { delay_ms, .. } if *delay_ms >= limits::HOP_RESET_DELAY_MS);
    let caused = match event.source {
        Source::User { .. } => 0,
        _ if event.hops < FAR_HOPS => effects.iter().filter(starts_anew).count(),
        Source::Change => effects.len() + writes,
        Source::Effect { .. } | Source::Reply => effects.len(),
    };
    caused.saturating_sub(1)
}

impl Space {
    pub(super) fn charge_for_growth(
        &mut self,
        cx: &mut Context,
        event: &Event,
        effects: &[Effect],
        writes: usize,
    ) {
        if self.queue.len() < BEHIND {
            return;
        }
        self.growth.unpaid += surplus(event, effects, writes);
        if self.growth.unpaid >= INSTALMENT {
            let cost = (std::mem::take(&mut self.growth.unpaid) / SURPLUS_PER_MS) as Millis;
            cx.growth_paid_until = cx.growth_paid_until.max(cx.now.saturating_sub(BURST)) + cost;
            self.growth.rests_until = Some(cx.growth_paid_until).filter(|until| *until > cx.now);
            cx.stats.growth_rests += u64::from(self.growth.rests_until.is_some());
        }
    }
}
