//! Moves the space from seq to seq: by the feed, or where that has a gap, by the stored change rows.
//!
//! A repair keeps the cache warm. Only this space's own waves consume change rows, and only those up to
//! a seq that it had reached, so every change after its seq is still stored. The one other thing that
//! can have changed a document is its one wave in flight, and each load reply tells that wave's fate.

use std::collections::BTreeMap;

use tidewell_model::feed::{Change, Feed, FeedItem};
use tidewell_model::load::{LoadReply, Page};
use tidewell_model::wave::WaveFate;
use tidewell_model::{Millis, Seq, mark};

use crate::context::Context;
use crate::loader::{Batch, Want};
use crate::size::{KIB, MIB, Size};
use crate::space::{Cause, Space, SpaceView, arrival};

/// How long the feed may trail what a reply has shown before it counts as lost.
const GRACE: Millis = 20;
const EARLY_FEED_BYTES: usize = 8 * MIB;

/// What has arrived ahead of the space's seq.
#[derive(Default)]
pub struct Lag {
    /// The newest seq that the store is known to have reached.
    store_seq: Seq,
    repair_at: Option<Millis>,
    /// By `after` and `through`.
    feeds: BTreeMap<(Seq, Seq), Vec<FeedItem>>,
    feed_bytes: usize,
    replies: Vec<(Batch, LoadReply)>,
    pub reply_bytes: usize,
}

impl Lag {
    pub fn keep(&mut self, batch: Batch, reply: LoadReply) {
        self.reply_bytes += reply.loaded.size();
        self.replies.push((batch, reply));
    }
}

impl SpaceView {
    pub fn repair_at(&self) -> Option<Millis> {
        self.lag.repair_at
    }

    pub fn repair(&mut self) {
        if self.opening.is_none() {
            self.load_for_space(Want::Changes { after: self.seq });
        }
    }
}

impl Space {
    pub fn on_feed(&mut self, cx: &mut Context, feed: Feed) {
        if !feed.items.is_empty() {
            self.last_active = cx.now;
        }
        self.open_gate(cx, feed.committed);
        self.expect(feed.through, cx.now);
        if self.view.opening.is_none() && feed.after <= self.view.seq {
            self.apply_feed(cx, feed.through, feed.items);
        } else if self.view.lag.feed_bytes < EARLY_FEED_BYTES {
            self.view.lag.feeds.entry((feed.after, feed.through)).or_insert_with(|| {
                self.view.lag.feed_bytes += KIB + feed.items.size();
                feed.items
            });
        }
        self.catch_up(cx);
        if feed.after > self.view.seq {
            self.view.repair();
        }
    }

    /// Notes that the store has reached `seq`, so that the feed must.
    pub(in crate::space) fn expect(&mut self, seq: Seq, now: Millis) {
        self.view.lag.store_seq = self.view.lag.store_seq.max(seq);
        if self.is_behind() {
            self.view.lag.repair_at.get_or_insert(now + GRACE);
        }
    }

    fn is_behind(&self) -> bool {
        self.view.seq < self.view.lag.store_seq || self.committer.waves().fate_is_overdue()
    }

    /// Applies all that was waiting for the space's seq to rise.
    pub(in crate::space) fn catch_up(&mut self, cx: &mut Context) {
        if self.view.opening.is_some() {
            return;
        }
        while let Some(entry) =
            self.view.lag.feeds.first_entry().filter(|entry| entry.key().0 <= self.view.seq)
        {
            let ((_, through), items) = entry.remove_entry();
            self.view.lag.feed_bytes -= KIB + items.size();
            self.apply_feed(cx, through, items);
        }
        if self.view.lag.feeds.is_empty() {
            // An emptied tree keeps a node, which every later feed would have to fetch.
            self.view.lag.feeds.clear();
        }
        if !self.view.lag.replies.is_empty() {
            let due: Vec<_> =
                self.view.lag.replies.extract_if(.., |(_, reply)| reply.seq <= self.view.seq).collect();
            self.view.lag.reply_bytes -= due.iter().map(|(_, reply)| reply.loaded.size()).sum::<usize>();
            due.into_iter().for_each(|(batch, reply)| self.apply_loaded(cx, batch, reply));
        }
        self.admit_queries();
        if !self.is_behind() {
            self.view.lag.repair_at = None;
        }
    }

    fn apply_feed(&mut self, cx: &mut Context, through: Seq, items: Vec<FeedItem>) {
        let applied = self.view.seq;
        if through <= applied {
            return;
        }
        for item in items {
            match item {
                FeedItem::Event(event) => {
                    self.scheduler.note_arrival(&self.name, &event);
                    self.scheduler.queue.on_feed(event, arrival(cx));
                }
                FeedItem::Change(change) if change.seq > applied => self.apply_change(cx, change),
                FeedItem::Wave(fate) if fate.seq > applied => self.on_fate(cx, fate),
                FeedItem::Change(_) | FeedItem::Wave(_) => {}
            }
        }
        self.view.seq = through;
        // A feed that moves is not lost, though it may always trail the replies a little.
        self.view.lag.repair_at = self.is_behind().then_some(cx.now + GRACE);
    }

    fn apply_change(&mut self, cx: &mut Context, change: Change) {
        let is_paced = change.programs.is_empty() && !change.skips_triggers;
        if is_paced {
            self.graph.begin_pacing();
        }
        self.take_in_change(cx, change);
        // No new value will bring a wave about.
        if is_paced && self.graph.commits_await_only_a_wave(&self.view) {
            self.committer.send_no_later_than(cx.now);
        }
    }

    fn take_in_change(&mut self, cx: &mut Context, mut change: Change) {
        change.spread_manifest();
        let followed = self.newly_followed(&change.programs);
        let freed = self.newly_weighed(&change.programs);
        self.committer.note_change(
            &change,
            !(self.graph.followers().is_empty() && followed.is_empty()),
            cx.now,
        );
        self.committer.notice_lapsed_turn(change.seq);
        self.withdraw_readers_of(cx, &change);
        self.committer.note_cause(&change);
        if change.skips_triggers || !followed.is_empty() {
            // What opens the barrier is an evaluation on this side of it.
            self.graph.retry_stuck_nodes(&mut self.view);
        }
        let (mut changed, mut hidden, has_docs) = (Vec::new(), Vec::new(), !change.docs.is_empty());
        for (id, value) in change.docs {
            self.graph.witness_write(&id, value.is_none(), change.seq);
            let value = value.map(Ok);
            if let Some(ix) = self.view.cache.cell_for_change(&id) {
                let cell = &self.view.cache[ix];
                let view_stays = cell.pending().is_some() || cell.stored() == Some(&value);
                self.view.cache.set_stored(ix, value, change.seq);
                if view_stays {
                    hidden.push(id);
                    continue;
                }
            }
            changed.push(id);
        }
        self.note_for_builds(hidden);
        self.disturb_all(changed, Cause::Client);
        for (name, new) in change.programs.iter_mut().filter(|_| change.is_upgrade) {
            *new = new.take().zip(self.view.programs.get(name)).map(|(new, old)| new.with_settings_of(old));
        }
        for (name, _) in &change.programs {
            self.scheduler.pardon(name);
            self.pardon_values_of(name);
        }
        self.note_deploys(&change.programs, change.seq);
        self.deploy(change.programs);
        match change.skips_triggers || !followed.is_empty() {
            true => self.graph.begin_patience(cx.now),
            false if has_docs => self.graph.set_patience(None),
            false => {}
        }
        self.judge_again(cx, &followed | &freed, change.seq);
    }

    pub(in crate::space) fn repair_if_due(&mut self, now: Millis) {
        if self.view.lag.repair_at.is_some_and(|at| at <= now) {
            self.view.lag.repair_at = self.is_behind().then_some(now + 5 * GRACE);
            if self.is_behind() {
                self.view.repair();
            }
        }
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
        if through > self.view.seq {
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
    pub(super) fn rescan(&mut self) {
        let want = self.scheduler.queue.on_gap(self.view.seq);
        self.view.load_for_space(want);
    }
}
