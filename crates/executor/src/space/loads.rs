//! Sends a space's loads within the caps, and takes their answers to the cache and the waiters.
//!
//! A reply from ahead of the feed waits for it. A waiter is released only by an answer: absence is
//! one, and so is a permanent failure, which leaves nothing behind for a later reader. An outage is not.

use tidewell_model::load::{LoadReply, Loaded, Page, Versioned};
use tidewell_model::request::Response;
use tidewell_model::version::SIXTH;
use tidewell_model::wave::WaveFate;
use tidewell_model::{CodeHash, EventError, EventErrorCode, Seq, mark};

use super::{Ending, Space};
use crate::cache::{CellIx, JobId};
use crate::context::Context;
use crate::loader::{Asked, Batch, Loader, Want};
use crate::scheduler::queue::arrival;
use crate::size::Size;
use crate::view::configs::{has_large_config, slim};
use crate::view::opening::Start;

/// A store's reader answers no other space while it reads a batch.
const BATCH_LOADS: usize = 64;
/// What a space may have in flight however full the caps are.
const LOADS_OF_ANY_SPACE: usize = 8;
/// The same for each of its programs, unless memory is short.
const LOADS_OF_ANY_PROGRAM: usize = 4;

impl Space {
    pub(super) fn send_loads(&mut self, cx: &mut Context) {
        let cap = cx.config.loads_in_flight / if cx.is_short_of_memory() { 16 } else { 1 };
        let free = cap.saturating_sub(cx.stats.loads_in_flight as usize);
        let within_cap = self.view.loader().in_flight + free;
        let limit = within_cap.min(cap / 4).max(LOADS_OF_ANY_SPACE);
        // Further replies would only pile up behind those that wait for the feed.
        let limit = if self.view.has_early_replies() && cx.is_out_of_memory() { 0 } else { limit };
        // Retries go apart, since the store holds a batch that has only slow loads, and they may take
        // only half the places, so that they leave some for loads that will be quick. They go first, or
        // new loads could take all as they come free.
        let now = cx.now;
        while self
            .send_batch(cx, |it| it.next_retry(now, it.in_flight < limit && it.retries_in_flight < limit / 2))
        {
        }
        while self.send_batch(cx, |it| it.next(it.in_flight < limit)) {}
        let each = if cx.is_short_of_memory() { 1 } else { LOADS_OF_ANY_PROGRAM };
        while limit > 0 && self.send_batch(cx, |it| it.next_beyond_caps(now, each, cap / 16)) {}
        // Those places too may all be taken by slow loads. One is then enough for a program to get on, and it adds
        // little to the program's waiting job, since a reply has a bound of its own.
        let is_short = cx.is_short_of_memory();
        let has_room = |it: &Loader| limit > 0 && (!is_short || it.in_flight < within_cap.min(cap / 2));
        while self.send_batch(cx, |it| has_room(it).then(|| it.next_of_an_unserved(now))?) {}
    }

    fn send_batch(&mut self, cx: &mut Context, next: impl Fn(&mut Loader) -> Option<Want>) -> bool {
        let mut wants = Vec::new();
        while wants.len() < BATCH_LOADS {
            let Some(want) = next(self.view.loader_mut()) else { break };
            if self.view.is_moot(&want) {
                mark!("a load has lost all its waiters");
                self.scheduler.settle(&mut self.view, cx, &want, 0);
                continue;
            }
            if let Want::Config { program, .. } = &want
                && let Some(config) = self.view.program(program).and_then(|it| self.view.configs.get(it))
            {
                self.scheduler.settle_config(&mut self.view, cx, &want, Some(config));
                continue;
            }
            if matches!(want, Want::Range { .. }) {
                let seq = self.view.seq();
                self.view.cache_mut().begin_range_load(seq);
            }
            self.view.loader_mut().on_sent(&want);
            wants.push(want);
        }
        if wants.is_empty() {
            return false;
        }
        cx.stats.loads += wants.len() as u64;
        let batch = Batch {
            wants,
            asked: Asked { seq: self.view.seq(), last_job: self.scheduler.last_job() },
            effects_committed: self.journal.effects_committed(),
            _under_way: cx.batches.clone(),
            large_place: None,
        };
        self.view.ask_for_batch(cx, batch);
        true
    }

    pub(super) fn on_loaded(&mut self, cx: &mut Context, mut batch: Batch, answer: Option<Response>) {
        let Some(Response::Loaded(mut reply)) = answer else {
            return batch.wants.into_iter().for_each(|want| {
                self.take_answer(cx, want, Loaded::Unavailable, (batch.asked.seq, None), batch.asked);
            });
        };
        batch.large_place = None;
        if reply.loaded.is_empty() {
            return cx.large_loads.line.push_back((self.view.lease().id, batch));
        }
        for want in batch.wants.split_off(reply.loaded.len().min(batch.wants.len())) {
            self.view.on_landed(&want, batch.asked.seq);
            mark!("a reply leaves some of its loads out");
            self.view.loader_mut().requeue(want);
        }
        self.quota.on_outbox_count(reply.outbox_rows, batch.effects_committed);
        if reply.all_stale {
            self.view.note_all_stale();
        }
        // What moves the space's seq cannot wait for it.
        let answers = std::mem::take(&mut batch.wants).into_iter().zip(std::mem::take(&mut reply.loaded));
        for (want, loaded) in answers {
            if matches!(want, Want::Programs { .. } | Want::Graph { .. } | Want::Changes { .. }) {
                self.take_answer(cx, want, loaded, (reply.seq, reply.last_wave), batch.asked);
            } else {
                batch.wants.push(want);
                reply.loaded.push(loaded);
            }
        }
        self.view.expect(reply.seq, cx.now);
        self.view.keep_reply(batch, reply);
        self.catch_up(cx);
    }

    pub(super) fn apply_loaded(&mut self, cx: &mut Context, batch: Batch, reply: LoadReply) {
        for want in &batch.wants {
            if let Want::Doc(ix) = want {
                self.view.cache().prefetch(*ix);
            }
        }
        for (want, loaded) in batch.wants.into_iter().zip(reply.loaded) {
            match (want, loaded) {
                (Want::Code(hash), Loaded::Code(None)) if self.may_be_shared(cx, hash) => {
                    match cx.codes.get(&hash) {
                        Some(code) => self.on_shared_code(cx, hash, Loaded::Code(Some(code)), batch.asked),
                        None => cx.ask_library(hash, Some((self.view.lease().id, batch.asked))),
                    }
                }
                (want, loaded) => {
                    self.take_answer(cx, want, loaded, (reply.seq, reply.last_wave), batch.asked)
                }
            }
        }
    }

    /// For code that the space does not store. Unless a program still names it, it has just been replaced.
    fn may_be_shared(&self, cx: &Context, hash: CodeHash) -> bool {
        cx.cluster_version >= SIXTH && self.view.programs().values().any(|program| program.code == hash)
    }

    pub fn on_shared_code(&mut self, cx: &mut Context, hash: CodeHash, loaded: Loaded, asked: Asked) {
        self.take_answer(cx, Want::Code(hash), loaded, (asked.seq, None), asked);
    }

    fn take_answer(
        &mut self,
        cx: &mut Context,
        want: Want,
        loaded: Loaded,
        snapshot: (Seq, Option<WaveFate>),
        asked: Asked,
    ) {
        self.view.on_landed(&want, asked.seq);
        let is_own_record = !matches!(
            want,
            Want::Doc(_) | Want::Range { .. } | Want::Code(_) | Want::Config { .. } | Want::Seed(_)
        );
        let is_dispensable = matches!(want, Want::Changes { .. } | Want::LikelyReads);
        if loaded == Loaded::Unreadable && is_own_record && !is_dispensable {
            self.report_unreadable(cx, &want);
        }
        match (&want, loaded) {
            (&Want::Doc(ix), Loaded::Doc(found)) => self.on_document(cx, ix, found),
            (&Want::Doc(ix), _) if self.view.cache()[ix].visible().is_some() => {
                self.scheduler.settle(&mut self.view, cx, &want, 0)
            }
            (Want::Range { range, reverse, .. }, Loaded::Range(page)) => {
                let bytes = page.items.iter().map(|(.., value)| value.size()).sum();
                if !self.view.loader().had_waiters(&want) {
                    self.scheduler.on_neighbours(bytes, cx.now);
                }
                self.view.cache_mut().fill_range(range, *reverse, page);
                self.scheduler.settle(&mut self.view, cx, &want, bytes);
            }
            (Want::Code(_), Loaded::Code(code)) => {
                code.iter().for_each(|code| cx.codes.insert(code.clone()));
                for waiter in self.view.loader_mut().finish(&want) {
                    self.scheduler
                        .get_mut(waiter.job)
                        .into_iter()
                        .for_each(|job| job.on_code_loaded(code.clone()));
                    self.scheduler.on_load_settled(cx.now, waiter, 0);
                }
            }
            (Want::Config { program, .. }, Loaded::Programs(page)) => {
                let has_passed = !page.more || page.items.last().is_some_and(|(last, _)| last >= program);
                page.items.into_iter().for_each(|(_, it)| drop(slim(&mut self.view.configs, it)));
                let wanted = self.view.program(program).filter(|it| has_large_config(it));
                match wanted.map(|it| self.view.configs.get(it)) {
                    // The store leaves out a program whose row is damaged.
                    Some(None) if has_passed && snapshot.0 == self.view.seq() => {
                        self.fail_load(cx, &want, asked.last_job)
                    }
                    config => self.scheduler.settle_config(&mut self.view, cx, &want, config.flatten()),
                }
            }
            (Want::Seed(_), Loaded::Seed(seed)) => self.scheduler.on_seed(&mut self.view, cx, &want, seed),
            (Want::LikelyReads, loaded) => {
                self.view.loader_mut().finish(&want);
                if let Loaded::LikelyReads(docs) = loaded {
                    self.view.take_likely_reads(docs, snapshot.0);
                }
            }
            (Want::Senders, Loaded::Senders(senders)) => {
                self.quota.on_senders(senders, cx.now);
                self.scheduler.settle(&mut self.view, cx, &want, 0);
            }
            (Want::OutboxCount, Loaded::Events(_)) => self.scheduler.settle(&mut self.view, cx, &want, 0),
            (_, Loaded::Unreadable) if !is_own_record => self.fail_load(cx, &want, asked.last_job),
            // The snapshot can hold no such row, so the damage is beside the point.
            (&Want::Changes { after }, Loaded::Unreadable) if after >= snapshot.0 => {
                self.view.loader_mut().finish(&want);
                self.take_page(cx, want, Loaded::Changes(Page { items: Vec::new(), more: false }), snapshot);
            }
            (Want::Changes { .. }, Loaded::Unreadable) if self.waves.ended_with(snapshot.1) => {
                tracing::error!(space = %self.view.lease().name, "no copy can read a change row; recomputing all derived values");
                let min_seq = self.view.seq().max(snapshot.0);
                self.ending = Some(Ending::Reopen(Start {
                    min_seq,
                    changes_lost: true,
                    lack: self.graph.lack(cx.now),
                }));
            }
            // Without its other records the space can only wait for a copy that can read them.
            (_, Loaded::Unreadable | Loaded::Unavailable) => {
                self.scheduler.set_aside_waiters(&mut self.view, cx, &want);
                self.deriver().go_on_without_followed(cx.now, &want);
                self.view.loader_mut().retry(want, cx.now);
            }
            (_, page) => {
                self.view.loader_mut().finish(&want);
                self.take_page(cx, want, page, snapshot);
            }
        }
    }

    fn take_page(
        &mut self,
        cx: &mut Context,
        want: Want,
        page: Loaded,
        (seq, last_wave): (Seq, Option<WaveFate>),
    ) {
        let mut next = None;
        match (want, page) {
            (_, Loaded::Programs(page)) => self.open_programs(cx, page, seq),
            (_, Loaded::Graph(page)) => self.open_graph(cx, page),
            (_, Loaded::Changes(page)) if !self.view.is_open() => self.open_changes(cx, page, seq, last_wave),
            (_, Loaded::Changes(page)) => self.apply_repair(cx, page, seq, last_wave),
            (Want::Backlog { after }, Loaded::Events(page)) => {
                next = self.scheduler.queue.on_backlog(after, page, seq, arrival(cx));
            }
            (Want::Events { program, first, .. }, Loaded::Events(page)) => {
                self.scheduler.queue.on_fetched(&program, first, page.items, arrival(cx));
            }
            (want, _) => unreachable!("the store answers {want:?} in kind"),
        }
        next.into_iter().for_each(|want| self.view.load_for_space(want));
    }

    fn on_document(&mut self, cx: &mut Context, ix: CellIx, found: Option<Versioned>) {
        let size = found.as_ref().map_or(0, |found| found.value.size());
        self.view.cache_mut().fill_with(ix, found);
        self.deriver().recompute_if_missing(ix);
        self.scheduler.settle(&mut self.view, cx, &Want::Doc(ix), size);
    }

    fn fail_load(&mut self, cx: &mut Context, want: &Want, last_job: JobId) {
        mark!("a load fails for good");
        let what = self.view.describe_load(want);
        let error = EventError::new(EventErrorCode::LoadFailed, format!("no copy can read {what}"));
        for waiter in self.view.end_load(want) {
            self.on_load_failed(cx, waiter, want, &error, last_job);
        }
    }
}
