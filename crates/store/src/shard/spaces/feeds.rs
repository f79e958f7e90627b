//! Packing a space's feed items into messages: one for each batch, unless that would be too large.

use tidewell_model::feed::{Feed, FeedItem, Holder};
use tidewell_model::{Message, Name, Seq};

use crate::format::encoded_size;
use crate::rules::event_weight;
use crate::{Action, Layers};

/// A feed that has reached this size is not added to.
const FEED_BYTES: usize = 1 << 20;

/// How far a space is known to have committed.
#[derive(Debug, Default)]
pub struct Horizon {
    committed: Seq,
    /// A layer, and the seq that it brings the space to.
    next: (u64, Seq),
}

impl Horizon {
    /// Notes that the space has reached `seq`, and gives an earlier one that has committed.
    pub fn advance(&mut self, layers: Layers, seq: Seq) -> Seq {
        let has_committed = self.next.0 <= layers.committed;
        if has_committed {
            self.committed = self.next.1;
        }
        if has_committed || self.next.0 == layers.open {
            self.next = (layers.open, seq);
        }
        self.committed
    }
}

/// Where a space's last feed was put among the actions. It may have been sent since.
#[derive(Debug, Default)]
pub struct OpenFeed {
    index: usize,
    bytes: usize,
}

impl OpenFeed {
    /// Adds what happened in `after + 1 ..= holder.seq`.
    pub fn push(
        &mut self,
        out: &mut Vec<Action>,
        space: &Name,
        holder: Holder,
        after: Seq,
        items: impl ExactSizeIterator<Item = FeedItem>,
        (committed, nudge): (Seq, bool),
    ) {
        let mut feed = self.continuing(out, space, holder, after);
        // Most feeds have one item, and a vector's first guess is four.
        if feed.items.is_empty() {
            feed.items.reserve_exact(items.len());
        }
        for item in items {
            // An event starts a new seq, so a feed can end just before one.
            if let FeedItem::Event(event) = &item
                && self.bytes >= FEED_BYTES
            {
                feed.through = event.seq - 1;
                feed = self.continuing(out, space, holder, event.seq - 1);
            }
            self.bytes += match &item {
                FeedItem::Event(event) => event_weight(event),
                FeedItem::Wave(fate) => size_of_val(fate),
                FeedItem::Change(change) => encoded_size(change),
            };
            feed.items.push(item);
        }
        feed.through = holder.seq;
        feed.committed = committed;
        feed.nudge |= nudge;
    }

    /// A feed that ends at `after` and has room.
    fn continuing<'a>(
        &mut self,
        out: &'a mut Vec<Action>,
        space: &Name,
        holder: Holder,
        after: Seq,
    ) -> &'a mut Feed {
        let Holder { node, boot, epoch, .. } = holder;
        let can_continue = self.bytes < FEED_BYTES
            && matches!(out.get(self.index), Some(Action::Send(_, Message::Feed(feed)))
                if (&feed.space, feed.epoch, feed.through) == (space, epoch, after));
        if !can_continue {
            *self = Self { index: out.len(), bytes: 0 };
            let (space, items) = (space.clone(), Vec::new());
            let feed =
                Feed { space, holder: boot, epoch, after, through: after, committed: 0, items, nudge: false };
            out.push(Action::Send(node, Message::Feed(feed)));
        }
        match &mut out[self.index] {
            Action::Send(_, Message::Feed(feed)) => feed,
            _ => unreachable!("the feed was just found or added"),
        }
    }
}
