//! Builds an index: one scan over the documents and the old entries together, which mends the rows in place.
//!
//! A cell for each document and row would cost far more than making the rows. So a build reads from the store and writes
//! into waves, round the cache, and other threads do its errands. That is right because
//!
//! - it loads nothing before the store has all that the view had when it began;
//! - any later write leaves a `t` row, and those wait for its end, so it may see a document in any later state;
//! - nothing else writes or reads the rows until its last wave has committed, and each wave updates the cells that exist.

use std::collections::BTreeMap;
use std::sync::Weak;

use tidewell_model::budget::Kind;
use tidewell_model::load::{Load, LoadBatch, Loaded, Page};
use tidewell_model::prefetch::prefetch;
use tidewell_model::request::{Request, Response};
use tidewell_model::run::Runner;
use tidewell_model::wave::{DerivedUpdate, IdRange};
use tidewell_model::{DocId, Json, Seq, Text, mark};

use super::pipeline::{Fetch, PAGES_BYTES, Pipeline, Stored};
use super::upkeep::Halt;
use crate::cache::{Cache, CellIx, JobId};
use crate::context::{BuildLoad, Context, Purpose};
use crate::errands::Work;
use crate::errands::build::{BuildErrand, DoneBuildErrand, Sender};
use crate::graph::{Deriver, Graph};
use crate::index::rows::{Rows, Section, row_of};
use crate::rare::has_a_blank;
use crate::scheduler::job::Wait;
use crate::scheduler::shields::Cause;
use crate::size::{KIB, Size};

/// The space's thread takes some milliseconds for a round's wave, and does nothing else meanwhile.
const ROUND_BYTES: usize = 512 * KIB;
const ROUNDS_AHEAD: usize = 8;
/// A build takes up to three of them for its known totals, and three for what it has under way.
const SHARES_OF_MEMORY: usize = 16;
/// Fewer builds in a space may have as much under way as this many, each up to twice its own. That keeps more threads busy.
const USUAL_BUILDS: usize = 3;
/// A store's reader answers no other space while it reads them.
const TOTALS_IN_A_LOT: usize = 1_024;
/// For all of a thread's spaces. Each build may have one beyond them.
const MOST_ERRANDS: usize = 16;
/// However large they are, a run may read this many documents.
const LISTED_AFTER_A_FAILURE: usize = 16;
const ROWS_AHEAD: usize = 16;
/// Their place among the sources.
const DOCUMENTS: usize = 0;

#[derive(Default)]
pub struct Builds {
    pipelines: BTreeMap<CellIx, Pipeline>,
    /// The rows for the next wave.
    unsent: Vec<DerivedUpdate>,
}

has_a_blank!(Builds);

impl Builds {
    pub fn bytes(&self) -> usize {
        self.pipelines.values().map(Pipeline::memory).sum::<usize>() + 2 * size_of_val(&self.unsent[..])
    }

    /// What it has loaded may be out of date with no `t` row to say so. The rows that it has given still go.
    pub(super) fn abandon(&mut self, index: CellIx) {
        self.pipelines.entry(index).and_modify(|it| *it = Pipeline::new(it.code.clone(), None));
    }

    /// For the wave that is being cut. A new prefix must be stored first, since the `s` row does not say which it is for.
    pub fn take_rows(&mut self, cache: &Cache) -> Vec<DerivedUpdate> {
        for (index, pipeline) in &mut self.pipelines {
            if pipeline.stored == Stored::NotSent && !cache[*index].ledger.inputs_changed {
                pipeline.stored = Stored::InFlight;
            }
        }
        std::mem::take(&mut self.unsent)
    }

    /// Their wave was refused. Gives their bytes.
    pub fn put_back(&mut self, rows: &[DerivedUpdate]) -> usize {
        self.unsent.extend_from_slice(rows);
        self.in_flight().for_each(|it| it.stored = Stored::NotSent);
        let size =
            |row: &_| if let DerivedUpdate::Row { id, value } = row { id.size() + value.size() } else { 0 };
        rows.iter().map(size).sum()
    }

    pub fn commit(&mut self, cache: &mut Cache, rows: &[DerivedUpdate], seq: Seq) {
        for (at, row) in rows.iter().enumerate() {
            if let Some(DerivedUpdate::Row { id, .. }) = rows.get(at + ROWS_AHEAD) {
                prefetch(id.as_bytes());
            }
            if let DerivedUpdate::Row { id, value } = row
                && let Some(ix) = cache.cell_for_change(id)
            {
                cache.set_stored(ix, value.as_ref().map(|it| Ok(row_of(it))), seq);
            }
        }
        self.in_flight().for_each(|it| {
            (it.stored, it.may_load, it.sent_bytes) = (Stored::All, true, 0);
            it.fit_grant();
        });
    }

    pub fn in_flight(&mut self) -> impl Iterator<Item = &mut Pipeline> {
        self.pipelines.values_mut().filter(|it| it.stored == Stored::InFlight)
    }
}

impl Graph {
    fn pipeline(&mut self, index: CellIx) -> &mut Pipeline {
        self.builds.pipelines.get_mut(&index).expect("the index is being built")
    }

    pub fn build_needs_wave(&self, index: CellIx) -> bool {
        self.builds.pipelines.get(&index).is_some_and(|it| it.stored == Stored::NotSent)
    }
}

impl Deriver<'_> {
    /// Starts or ends a build, as the `s` row says: `scanned` is how far that for `code` has got. True while there is one.
    pub(super) fn follow_state(&mut self, index: CellIx, code: String, scanned: Option<Text>) -> bool {
        let pipelines = &mut self.graph.builds.pipelines;
        match pipelines.get(&index) {
            None if scanned.is_none() => return false,
            Some(it) if it.code == code && it.has_ended == scanned.is_none() => {
                if it.has_ended && it.stored == Stored::All {
                    pipelines.remove(&index);
                    return false;
                }
            }
            _ => drop(pipelines.insert(index, Pipeline::new(code, scanned))),
        }
        true
    }

    /// Moves each stage on as far as it can go, and leaves the job waiting.
    pub fn step_build(&mut self, cx: &mut Context, runner: &impl Runner, id: JobId, index: CellIx) -> Halt {
        let round_bytes = ROUND_BYTES.min(cx.config.derived_bytes);
        let share = if cx.is_short_of_memory() { 0 } else { cx.config.memory_budget / SHARES_OF_MEMORY };
        let most = ROUNDS_AHEAD * round_bytes;
        let budget =
            (USUAL_BUILDS * share / self.graph.builds.pipelines.len()).clamp(share, 2 * share).min(most);
        self.graph.pipeline(index).known.set_budget(share.min(most));
        self.graph.pipeline(index).join_pages();
        let moved = self
            .advance_round(cx, id, index, round_bytes)
            .and_then(|()| self.send_errands(cx, runner, id, index, budget))
            .and_then(|()| self.load_pages(cx, id, index, budget));
        self.graph.pipeline(index).fit_grant();
        if let Err(halt) = moved {
            return halt;
        }
        self.scheduler.start_afresh(self.view, id, false);
        if self.graph.pipeline(index).sources.iter().all(|it| it.page.is_some()) {
            self.scheduler.line_up_as_long(id);
        } else {
            self.await_wave(id);
        }
        Halt::Settled
    }

    fn load_pages(&mut self, cx: &mut Context, id: JobId, index: CellIx, budget: usize) -> Result<(), Halt> {
        let pipeline = self.graph.pipeline(index);
        let Some((after, limit)) = pipeline.after.clone().zip(pipeline.page_limit(budget)) else {
            return Ok(());
        };
        if !pipeline.has_begun_pages() && !self.may_load_pages(cx, id, index)? {
            return Ok(());
        }
        let rows = Rows::of(&self.view.cache()[index].id);
        let above = Some(rows.row(Section::Entries, &after).as_str().into());
        let entries = IdRange { above, ..rows.range(Section::Entries, "") };
        let docs = self.view.cache()[index].indexed_range();
        let docs = docs.map(|range| IdRange { above: Some(after), ..(**range).clone() });
        for (at, range) in [docs, Some(entries)].into_iter().enumerate() {
            let source = &mut self.graph.pipeline(index).sources[at];
            match (range, &source.fetch) {
                _ if source.page.is_some() => {}
                (None, _) => source.page = Some(Page { items: Vec::new(), more: false }),
                (_, Fetch::Asked(_)) => {}
                (Some(range), Fetch::Due) => {
                    let token = source.fetch.ask();
                    self.fetch(
                        cx,
                        index,
                        token,
                        vec![Load::Range { range, reverse: false, limit: limit as u32 }],
                    );
                }
                (Some(range), Fetch::Failed) => {
                    let limit = limit.min(LISTED_AFTER_A_FAILURE);
                    let items = self.read_for(id, |host| host.list_rows(range, limit, false))?;
                    self.take_scanned(index, at, Page { more: items.len() == limit, items });
                }
            }
        }
        Ok(())
    }

    /// Without a grant for more, a build works off what it has, and then waits in line. So builds take turns.
    fn may_load_pages(&mut self, cx: &Context, id: JobId, index: CellIx) -> Result<bool, Halt> {
        let pipeline = self.graph.pipeline(index);
        let held = pipeline.stage_bytes();
        if held > 0 {
            let grant =
                pipeline.grant.get_or_insert_with(|| self.view.lease().account(cx).empty(Kind::Builds));
            return Ok(!grant.is_overdraft() && grant.cover(held + PAGES_BYTES));
        }
        pipeline.grant = None;
        let grant = self.scheduler.grant_for_output(self.view, cx, id, (Kind::Builds, PAGES_BYTES), false);
        pipeline.grant = grant.map_err(|_| Halt::Settled)?;
        Ok(true)
    }

    fn take_scanned(&mut self, index: CellIx, source: usize, mut page: Page<(DocId, Json)>) {
        if source != DOCUMENTS {
            let rows = Rows::of(&self.view.cache()[index].id);
            page.items.iter_mut().for_each(|(id, _)| *id = rows.document_of(id));
        }
        self.graph.pipeline(index).sources[source].page = Some(page);
    }

    fn send_errands(
        &mut self,
        cx: &mut Context,
        runner: &impl Runner,
        id: JobId,
        index: CellIx,
        budget: usize,
    ) -> Result<(), Halt> {
        if !self.graph.pipeline(index).has_waiting_items() {
            return Ok(());
        }
        let (program, name) = self.view.names_of(index);
        let maker = match self.view.program_of_index(index).cloned() {
            Some(mut maker) => {
                let code = self
                    .scheduler
                    .prepare(self.view, cx, runner, id, (&program, &maker))
                    .ok_or(Halt::Settled)?;
                maker.config = self.scheduler[id].large_config().unwrap_or(maker.config);
                Some((maker, code))
            }
            None => None,
        };
        while let Some((token, items)) =
            self.graph.pipeline(index).next_errand(cx.errands_away < MOST_ERRANDS, budget)
        {
            let (sender, name, maker) = (Sender { index, token }, name.clone(), maker.clone());
            let errand = BuildErrand { sender, name, maker, items };
            self.view.lease().send_errand(cx, program.clone(), Work::Build(errand));
        }
        Ok(())
    }

    fn advance_round(
        &mut self,
        cx: &mut Context,
        id: JobId,
        index: CellIx,
        bytes: usize,
    ) -> Result<(), Halt> {
        let pipeline = self.graph.pipeline(index);
        if pipeline.stored != Stored::All || pipeline.has_ended {
            return Ok(());
        } else if pipeline.round.is_none() {
            pipeline.begin_round(bytes, TOTALS_IN_A_LOT);
        }
        let Some(mut round) = pipeline.round.take() else { return Ok(()) };
        let loaded = (0..round.lots.len()).try_for_each(|at| {
            let lot = &mut round.lots[at];
            let ids = lot.deltas.iter().map(|it| it.id.clone());
            match lot.fetch {
                _ if lot.deltas.is_empty() => {}
                Fetch::Asked(_) => {}
                Fetch::Due => self.fetch(cx, index, lot.fetch.ask(), ids.map(Load::Doc).collect()),
                Fetch::Failed => {
                    let old = self.read_for(id, |host| host.get_rows(&Vec::from_iter(ids)))?;
                    round.settle(at, old, &mut self.graph.pipeline(index).known);
                }
            }
            Ok(())
        });
        if round.lots.iter().any(|lot| !lot.deltas.is_empty())
            || self.graph.rows.bytes >= cx.config.derived_bytes
        {
            self.graph.pipeline(index).round = Some(round);
            return loaded;
        }
        mark!("a round of a build is ready for its wave");
        // Their readers' stale marks must go with the same wave. All of those have read the index itself too.
        if self.view.cache()[index].readers().next().is_some() {
            let cause = Cause::Run { hops: self.view.hops_of(index) };
            round.rows.iter().for_each(|(id, _)| self.disturb(id, cause));
        } else {
            self.watches.on_unknown_changes();
        }
        self.graph
            .builds
            .unsent
            .extend(round.rows.into_iter().map(|(id, value)| DerivedUpdate::Row { id, value }));
        let pipeline = self.graph.pipeline(index);
        (pipeline.stored, pipeline.has_ended) = (Stored::NotSent, round.last.is_none());
        pipeline.sent_bytes = round.bytes;
        let state = Json::of(&(&pipeline.code, round.last));
        let row = Rows::of(&self.view.cache()[index].id).row(Section::State, "");
        let bytes = round.bytes + self.graph.set_row(self.view, &row, Some(state));
        self.note_batch(index, round.items, bytes);
        Ok(())
    }

    fn fetch(&self, cx: &mut Context, index: CellIx, token: Weak<()>, loads: Vec<Load>) {
        cx.stats.loads += loads.len() as u64;
        let batch = LoadBatch {
            epoch: self.view.lease().epoch,
            min_seq: self.view.seq(),
            loads,
            max_bytes: cx.most_reply_bytes(),
        };
        let load = BuildLoad { index, token, _under_way: cx.batches.clone() };
        self.view.lease().call(cx, Request::Load(batch), Purpose::Build(load));
    }

    pub fn on_build_load(&mut self, load: BuildLoad, answer: Option<Response>) {
        let BuildLoad { index, token, .. } = load;
        let Some(pipeline) = self.graph.builds.pipelines.get_mut(&index) else { return };
        let loaded = if let Some(Response::Loaded(reply)) = answer { reply.loaded } else { Vec::new() };
        if let Some(at) = pipeline.sources.iter().position(|it| it.fetch.awaits(&token)) {
            pipeline.sources[at].fetch = Fetch::Failed;
            if let Some(Loaded::Range(Page { items, more })) = loaded.into_iter().next() {
                let items = items.into_iter().map(|(id, _, value)| (id, value)).collect();
                self.take_scanned(index, at, Page { items, more });
            }
        } else if let Some(round) = &mut pipeline.round
            && let Some(at) = round.lots.iter().position(|it| it.fetch.awaits(&token))
        {
            let answered = loaded.len();
            let old = Vec::from_iter(loaded.into_iter().map_while(|loaded| match loaded {
                Loaded::Doc(found) => Some(found.and_then(|found| found.value.ok())),
                _ => None,
            }));
            round.lots[at].fetch = if old.len() == answered.max(1) { Fetch::Due } else { Fetch::Failed };
            round.settle(at, old, &mut pipeline.known);
        }
        self.wake_build(index);
    }

    pub fn on_build_errand(&mut self, cx: &mut Context, done: DoneBuildErrand) {
        cx.stats.recomputes += 1;
        let index = done.sender.index;
        if let Some(pipeline) = self.graph.builds.pipelines.get_mut(&index) {
            pipeline.take_back(done);
            self.wake_build(index);
        }
    }

    pub fn wake_builds(&mut self) {
        if let Some(builds) = self.graph.builds.used() {
            Vec::from_iter(builds.pipelines.keys().copied()).into_iter().for_each(|it| self.wake_build(it));
        }
    }

    pub(super) fn wake_build(&mut self, index: CellIx) {
        if let Some(job) = self.view.node(index).job.filter(|job| *self.scheduler[*job].wait() == Wait::Wave)
        {
            self.scheduler.wake(job, false);
        }
    }

    /// For a client's writes that uncommitted ones hide. The view stays as it is, but a build may have read them.
    pub fn note_for_builds(&mut self, mut ids: Vec<DocId>) {
        if ids.is_empty() {
            return;
        }
        ids.sort_unstable();
        for index in Vec::from_iter(self.graph.builds.pipelines.keys().copied()) {
            self.note_writes(index, &ids);
        }
    }
}
