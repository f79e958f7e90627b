//! Sends to the sender's own space, which join its queue in the sender's edit.
//!
//! Such a row is numbered, and moves the mark, as any other. It is only never stored.

use tidewell_model::outbox::OutboxRow;
use tidewell_model::{Millis, mark};

use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

/// A space has a budget for each such period. Its other sends go through its outbox, and so wait for the log, which keeps
/// an endless chain from having the lane to itself.
const PERIOD: Millis = 50;

/// How many a space has taken, and in which period.
#[derive(Debug, Default)]
pub struct OwnSends(usize, Millis);

impl OwnSends {
    fn spend(&mut self, wanted: usize, budget: usize, now: Millis) -> usize {
        if self.1 != now / PERIOD {
            *self = Self(0, now / PERIOD);
        }
        let allowed = wanted.min(budget - self.0);
        self.0 += allowed;
        allowed
    }
}

impl Edit<'_, part::Outbox> {
    /// Takes the first of these new rows, as far as it may, and leaves the others.
    pub(super) fn take_own_rows(&mut self, rows: &mut Vec<OutboxRow>) -> Result<()> {
        let (space, after) = (self.space(), rows[0].follows());
        // Whatever could refuse the delivery must not refuse its sender.
        if (self.setting.may_have_own_rows)()
            || self.check_events_can_be_timed().is_err()
            || self.header.is_off_limits()
            || absent_if_malformed(self.inbox().mark_of(space).map(|mark| Some(mark.head())))? != Some(after)
        {
            return Ok(());
        }
        let allowed =
            self.cache.own_sends_mut().spend(rows.len(), self.setting.own_sends, self.setting.now.mono);
        let taken =
            self.inbox().deliver(space, after, rows[..allowed].to_vec())?.head().number - after.number;
        if taken > 0 {
            mark!("a send joins its own space's queue at once");
        }
        self.counters.effects_delivered += taken;
        rows.drain(..taken as usize);
        Ok(())
    }
}
