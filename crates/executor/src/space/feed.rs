//! Moves the space from seq to seq: by the feed, or where that has a gap, by the stored change rows.
//!
//! A repair keeps the cache warm. Only this space's own waves consume change rows, and only those up to
//! a seq that it had reached, so every change after its seq is still stored. The one other thing that
//! can have changed a document is its one wave in flight, and each load reply tells that wave's fate.

use tidewell_model::feed::{Change, Feed, FeedItem};
use tidewell_model::load::Page;
use tidewell_model::wave::WaveFate;
use tidewell_model::{Seq, mark};

use super::Space;
use crate::context::Context;
use crate::scheduler::queue::arrival;

impl Space {
    pub fn on_feed(&mut self, cx: &mut Context, feed: Feed) {
        self.is_at_wave = false;
        self.forget_client_if_served();
        if !feed.items.is_empty() {
            self.last_active = cx.now;
        }
        self.open_gate(cx, feed.committed);
        self.view.expect(feed.through, cx.now);
        if self.view.is_open() && feed.after <= self.view.seq() {
            self.apply_feed(cx, feed.through, feed.items);
        } else {
            self.view.keep_feed(feed.after, feed.through, feed.items, cx.is_short_of_memory());
        }
        self.catch_up(cx);
        if feed.after > self.view.seq() {
            self.view.repair();
        }
    }

    /// Applies all that was waiting for the space's seq to rise.
    pub(super) fn catch_up(&mut self, cx: &mut Context) {
        if !self.view.is_open() {
            return;
        }
        while let Some((through, items)) = self.view.take_due_feed() {
            self.apply_feed(cx, through, items);
        }
        for (batch, reply) in self.view.take_due_replies() {
            self.apply_loaded(cx, batch, reply);
        }
        self.reads
            .if_used(|reads| reads.admit_queries(&mut self.view, &mut self.scheduler, &mut self.watches));
        self.view.end_catching_up();
    }

    fn apply_feed(&mut self, cx: &mut Context, through: Seq, items: Vec<FeedItem>) {
        let applied = self.view.seq();
        if through <= applied {
            return;
        }
        for item in items {
            match item {
                FeedItem::Event(event) => {
                    self.scheduler.note_arrival(&self.view.lease().name, &event);
                    self.scheduler.queue.on_feed(event, arrival(cx));
                }
                FeedItem::Change(change) if change.seq > applied => self.apply_change(cx, change),
                FeedItem::Wave(fate) if fate.seq > applied => self.on_fate(cx, fate),
                FeedItem::Change(_) | FeedItem::Wave(_) => {}
            }
        }
        self.view.advance_to(through, cx.now);
    }

    /// Takes a page of change rows from a snapshot at `seq` in place of the feed.
    pub(super) fn apply_repair(
        &mut self,
        cx: &mut Context,
        page: Page<Change>,
        seq: Seq,
        last: Option<WaveFate>,
    ) {
        let through = page.items.last().filter(|_| page.more).map_or(seq, |change| change.seq);
        if through > self.view.seq() {
            let mut items: Vec<_> = page.items.into_iter().map(FeedItem::Change).collect();
            if let Some(fate) = last.filter(|fate| fate.seq <= through) {
                let at =
                    items.partition_point(|item| matches!(item, FeedItem::Change(c) if c.seq < fate.seq));
                mark!("a repair tells a wave's fate");
                items.insert(at, FeedItem::Wave(fate));
            }
            self.apply_feed(cx, through, items);
            mark!("a gap in the feed is repaired");
            self.rescan();
        }
        if page.more {
            mark!("a repair takes several pages");
            self.view.repair();
        }
        self.catch_up(cx);
    }

    /// Looks in the store for the events up to the space's seq.
    fn rescan(&mut self) {
        let want = self.scheduler.queue.on_gap(self.view.seq());
        self.view.load_for_space(want);
    }

    /// The space has committed this far.
    pub(super) fn open_gate(&mut self, cx: &mut Context, committed: Seq) {
        self.view.note_committed(committed);
        self.scheduler.renew_portion(cx, committed);
        while let Some(output) = self.gate.take_due(&self.view) {
            self.answerer().let_out(cx, output);
        }
    }
}
