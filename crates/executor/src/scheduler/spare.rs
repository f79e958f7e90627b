//! Runs the backlogs that spaces make for themselves on spare capacity, as LEDBAT does with bulk transfers.
//!
//! A client that posts too much is refused, but events far from any client have no such valve, and nothing tells a
//! runaway from a large job. So neither is held to a rate. Such a backlog earns its space no larger share of the thread, and
//! after each portion of it waits for that to commit. The time that this takes shows every queue that it has caused,
//! at any stage. The portions grow while it is about as short as it has lately been, and halve when it is not.
//! Nor may its sends to its own space pile up in the outbox, where those of the space's other programs would wait behind them.

use tidewell_model::event::{Event, Source};
use tidewell_model::outbox::Effect;
use tidewell_model::{Millis, Name, Seq, mark};

use super::Scheduler;
use crate::context::Context;
use crate::rare::has_a_blank;
use crate::view::View;

/// The queued events that make a backlog.
const BACKLOG: usize = 64;
/// With more of its own sends on their way than this, and than the last portion made, it waits for further commits, unless they have become no fewer for this long.
const OWN_SENDS: usize = 256;
const OWN_SENDS_PATIENCE: Millis = 250;

#[derive(Default)]
pub struct Portion {
    /// The space has a backlog of its own making.
    pub is_in_use: bool,
    spent: usize,
    /// The seq at which it was used up. Its programs are held until it has committed.
    spent_at: Option<Seq>,
    /// The seq that it ends at, and since when its commit is awaited.
    awaited: Option<(Seq, Millis)>,
    /// About how many of its sends to its own space have yet to arrive. Those that were withdrawn or have bounced never do.
    own_sends: usize,
    /// The fewest of them during the present wait, and since when.
    fewest_sends: Option<(usize, Millis)>,
}

has_a_blank!(Portion);

/// Sends that are on their way may take a backlog past its limit, so they must be few beside that.
fn largest_portion(cx: &Context) -> usize {
    cx.config.backlog_events as usize / 8
}

impl Scheduler {
    pub fn is_yielding(&self) -> bool {
        self.portion.used().is_some_and(|portion| portion.is_in_use)
    }

    pub fn charge_to_portion(&mut self, view: &View, cx: &Context, event: &Event, outputs: usize) {
        let is_in_use = self.queue.len() >= BACKLOG && (self.is_yielding() || event.hops.is_far());
        self.portion.if_used(|portion| portion.is_in_use = is_in_use);
        if is_in_use && event.hops.is_far() {
            let portion = &mut *self.portion;
            portion.is_in_use = true;
            portion.spent += 1 + outputs;
            if portion.spent
                >= cx.portions.size().min(largest_portion(cx)) / cx.stats.yielding_spaces.max(1) as usize
            {
                portion.spent_at.get_or_insert(view.seq());
                self.queue.hold(&event.program);
            }
        }
    }

    pub fn note_own_sends(&mut self, space: &Name, event: &Event, effects: &[Effect]) {
        if self.is_yielding() || event.hops.is_far() {
            let is_own =
                |it: &&Effect| matches!(it, Effect::Send { target, delay_ms: 0, .. } if target == space);
            self.portion.own_sends += effects.iter().filter(is_own).count();
        }
    }

    pub fn note_arrival(&mut self, own_space: &Name, event: &Event) {
        if self.portion.used().is_some_and(|portion| portion.own_sends > 0)
            && matches!(&event.source, Source::Effect { space, .. } if space == own_space)
        {
            self.portion.own_sends -= 1;
        }
    }

    pub fn renew_portion(&mut self, cx: &mut Context, committed: Seq) {
        if let Some((_, asked_at)) =
            self.portion.used_mut().and_then(|it| it.awaited.take_if(|(seq, _)| *seq <= committed))
        {
            let spent = std::mem::take(&mut self.portion.spent);
            if spent > 0 {
                cx.portions.on_commit(asked_at, cx.now);
            }
            let sends = self.portion.own_sends;
            let earlier = self.portion.fewest_sends.take().filter(|(fewest, _)| *fewest <= sends);
            let (fewest, since) = earlier.unwrap_or((sends, cx.now));
            if cx.now >= since + OWN_SENDS_PATIENCE {
                self.portion.own_sends = 0;
            } else if sends > OWN_SENDS.min(largest_portion(cx)).max(spent) {
                mark!("a backlog waits for its own sends to arrive");
                self.portion.fewest_sends = Some((fewest, since));
                return;
            }
            self.portion.spent_at = None;
            self.queue.release_held();
        }
    }

    /// True if the portion is used up, and has just been handed in.
    pub fn begins_to_await_portion(&mut self, seq: Seq, is_journal_empty: bool, now: Millis) -> bool {
        // Other programs may keep the journal from ever being empty.
        let is_handed_in = self
            .portion
            .used()
            .and_then(|it| it.spent_at)
            .is_some_and(|spent_at| is_journal_empty || seq > spent_at);
        let begins = is_handed_in && self.portion.awaited.is_none();
        if begins {
            self.portion.awaited = Some((seq, now));
        }
        begins
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_whose_sends_bounce_goes_on_although_more_are_made() {
        let cx = &mut Context::new(crate::Config::new(0, 0), Default::default());
        let mut scheduler = Scheduler::default();
        (scheduler.portion.own_sends, scheduler.portion.spent_at) = (1_000, Some(1));
        let released_at = (0..10_000).step_by(50).find(|&now| {
            cx.now = now;
            scheduler.portion.own_sends += 1;
            scheduler.portion.awaited = Some((1, now));
            scheduler.renew_portion(cx, 1);
            scheduler.portion.spent_at.is_none()
        });
        assert_eq!(released_at, Some(OWN_SENDS_PATIENCE));
    }
}
