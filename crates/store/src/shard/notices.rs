//! Telling a holder of a client's event while its acceptance is still being replicated.
//!
//! The holder can then open the space and load code and documents beside that commit instead of after it.
//! This costs a message and a run, so it is done only where both ends have time to spare.

use tidewell_model::event::Source;
use tidewell_model::feed::{FeedItem, Notice};
use tidewell_model::{Message, Name};

use crate::format::Header;
use crate::{Action, Executors};

/// Calls a second, of which an event makes two or three.
const QUIET_SHARD: u64 = 300;
const PAYLOAD_BYTES: usize = 16 << 10;

/// For an edit that took a space from `before` to `after`, on a shard that gets `rate` calls a second.
pub(super) fn notice_of(
    space: &Name,
    (before, after): (&Header, &Header),
    items: &[FeedItem],
    rate: u64,
    executors: &Executors,
) -> Option<Action> {
    let (true, [FeedItem::Event(event)]) = (rate < QUIET_SHARD, items) else { return None };
    let holder = after.holder()?;
    let is_grant = before.lease.is_none() && before.epoch.number + 1 == after.epoch.number;
    let is_worthwhile = matches!(event.source, Source::User { .. })
        && event.payload.byte_len() <= PAYLOAD_BYTES
        && before.pending_events == 0
        && !before.has_faults
        && (is_grant || before.epoch == after.epoch)
        && executors.is_nearly_idle(holder.node);
    is_worthwhile.then(|| {
        let (space, event) = (space.clone(), Box::new(event.clone()));
        let notice =
            Notice { space, holder: holder.boot, epoch: holder.epoch, is_grant, after: before.seq, event };
        Action::Send(holder.node, Message::Notice(notice))
    })
}
