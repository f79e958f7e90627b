//! What has arrived ahead of the space's seq, and when the feed that should bring it there counts as lost.

use std::collections::BTreeMap;

use tidewell_model::feed::FeedItem;
use tidewell_model::load::LoadReply;
use tidewell_model::{Millis, Seq};

use super::View;
use crate::loader::Loader;
use crate::loader::{Batch, Want};
use crate::size::{KIB, MIB, Size};

/// How long the feed may trail what a reply has shown before it counts as lost.
const GRACE: Millis = 20;
const EARLY_FEED_BYTES: usize = 8 * MIB;
const FRUGAL_FEED_BYTES: usize = 16 * KIB;

#[derive(Default)]
pub struct Lag {
    /// The newest seq that the store is known to have reached.
    store_seq: Seq,
    /// It has also said that the wave in flight has a fate.
    is_fate_due: bool,
    repair_at: Option<Millis>,
    /// By `after` and `through`.
    feeds: BTreeMap<(Seq, Seq), Vec<FeedItem>>,
    pub(super) feed_bytes: usize,
    replies: Vec<(Batch, LoadReply)>,
    pub(super) reply_bytes: usize,
}

impl View {
    pub fn repair_at(&self) -> Option<Millis> {
        self.lag.repair_at
    }

    pub fn repair(&mut self) {
        if self.opening.is_none() {
            self.load_for_space(Want::Changes { after: self.seq });
        }
    }

    /// The wave in flight has a fate that the feed must tell, or no longer has.
    pub fn set_fate_due(&mut self, is_due: bool) {
        self.lag.is_fate_due = is_due;
    }

    /// For a feed that cannot be applied yet. One that is not kept is repaired.
    pub fn keep_feed(&mut self, after: Seq, through: Seq, items: Vec<FeedItem>, is_frugal: bool) {
        let fits = !is_frugal || self.lag.feed_bytes + items.size() <= FRUGAL_FEED_BYTES;
        if fits && self.lag.feed_bytes < EARLY_FEED_BYTES {
            self.lag.feeds.entry((after, through)).or_insert_with(|| {
                self.lag.feed_bytes += KIB + items.size();
                items
            });
        }
    }

    /// The next of those that now can, and the seq at which it ends.
    pub fn take_due_feed(&mut self) -> Option<(Seq, Vec<FeedItem>)> {
        let entry = self.lag.feeds.first_entry().filter(|entry| entry.key().0 <= self.seq)?;
        let ((_, through), items) = entry.remove_entry();
        self.lag.feed_bytes -= KIB + items.size();
        if self.lag.feeds.is_empty() {
            // An emptied tree keeps a node, which every later feed would have to fetch.
            self.lag.feeds.clear();
        }
        Some((through, items))
    }

    pub fn keep_reply(&mut self, batch: Batch, reply: LoadReply) {
        self.lag.reply_bytes += reply.loaded.size();
        self.lag.replies.push((batch, reply));
    }

    pub fn has_early_replies(&self) -> bool {
        self.lag.reply_bytes > 0
    }

    pub fn take_due_replies(&mut self) -> Vec<(Batch, LoadReply)> {
        if self.lag.replies.is_empty() {
            return Vec::new();
        }
        let due = Vec::from_iter(self.lag.replies.extract_if(.., |(_, reply)| reply.seq <= self.seq));
        self.lag.reply_bytes -= due.iter().map(|(_, reply)| reply.loaded.size()).sum::<usize>();
        due
    }

    /// All of the feed up to `seq` has been applied.
    pub fn advance_to(&mut self, seq: Seq, now: Millis) {
        self.seq = seq;
        // A feed that moves is not lost, though it may always trail the replies a little.
        self.lag.repair_at = self.is_behind().then_some(now + GRACE);
    }

    /// Calls off what is no longer needed.
    pub fn end_catching_up(&mut self) {
        self.loader.clear_if(Loader::is_empty);
        if !self.is_behind() {
            self.lag.repair_at = None;
        }
    }

    /// Notes that the store has reached `seq`, so that the feed must.
    pub fn expect(&mut self, seq: Seq, now: Millis) {
        self.lag.store_seq = self.lag.store_seq.max(seq);
        if self.is_behind() {
            self.lag.repair_at.get_or_insert(now + GRACE);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.seq < self.lag.store_seq || self.lag.is_fate_due
    }

    pub fn repair_if_due(&mut self, now: Millis) {
        if self.lag.repair_at.is_some_and(|at| at <= now) {
            self.lag.repair_at = self.is_behind().then_some(now + 5 * GRACE);
            if self.is_behind() {
                self.repair();
            }
        }
    }
}
