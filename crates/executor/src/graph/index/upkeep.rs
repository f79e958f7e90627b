//! Brings an index's rows up to date, a batch of documents at a time.
//!
//! A change to the view of a document leaves a `t` row. So after each wave, a document's stored entry is right
//! unless a `t` row or a change row names it, or a scan has yet to reach it. A withdrawn run is just one more change.
//!
//! A new version, or without one any new code, starts a scan (see `build`). A scan for an index that is gone empties it,
//! and only then does its node go too.

use std::sync::Arc;

use tidewell_model::program::Program;
use tidewell_model::run::{Blocked, Host};
use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, Json, Name, Text, mark};

use crate::cache::{CellIx, Edge, JobId};
use crate::context::Context;
use crate::graph::{Deriver, Graph};
use crate::index::rows::{Rows, Section};
use crate::index::{BATCH_BYTES, MOST_BATCH, entries_in};
use crate::loader::Waiter;
use crate::scheduler::Scheduler;
use crate::scheduler::attempt::IndexBatch;
use crate::scheduler::host::{Lacks, RunHost};
use crate::scheduler::shields::Cause;
use crate::size::{MIB, Size};
use crate::view::View;

/// With this much waiting for a wave, no batch ends.
const UNSENT_BYTES: usize = 4 * MIB;
/// About as many small documents as fill a wave with their rows.
const LAGGING_AT: u16 = 15_000;
/// Beyond this, a scan stands in for more `t` rows.
const TODO_BYTES: usize = 16 * MIB;

/// What the next wave must carry, since an index's rows commit together.
#[derive(Default)]
pub struct UnsentRows {
    pub bytes: usize,
    /// Those of free programs' `t` rows, and apart from them those of confined ones'.
    todo_bytes: [usize; 2],
    /// Jobs that wait for them to go.
    stalled: Vec<Waiter>,
}

/// Why an index's job has no run to make now.
pub enum Halt {
    /// It has been lined up again, set to wait, or ended.
    Settled,
    Blocked(Box<Lacks>),
    /// Its index is being built, which [`Deriver::step_build`] goes on with.
    Builds,
    /// It must fail if it `is_last`, since its index may not grow. [`Deriver::drop_notes`] comes after that.
    NoRoom {
        is_last: bool,
        notes: Vec<DocId>,
    },
    /// Its index has caught up after lagging, for this job that has waited.
    CaughtUpFor(JobId),
}

/// What an index is to become.
struct Goal {
    /// `None` for one that is gone.
    range: Option<Arc<IdRange>>,
    batch: usize,
    is_demanded: bool,
    /// The documents up to this one are passed over.
    after: Option<DocId>,
}

impl Graph {
    /// Gives the bytes that this adds to the next wave, or 0 if the row is so already.
    pub(super) fn set_row(&mut self, view: &mut View, id: &DocId, value: Option<Json>) -> usize {
        let (ix, value) = (view.cache_mut().intern(id), value.map(Ok));
        if view.cache_mut().document(ix) == Some(&value) {
            return 0;
        }
        let bytes = id.size() + value.size();
        view.cache_mut().set_pending(ix, Some(value));
        view.cache_mut()[ix].ledger.value_changed = true;
        self.list_unsent(view, ix);
        bytes
    }

    /// Whether a reader waits for an index that can go on only after a wave, and is not scanning.
    pub fn awaits_stalled_index(&self, scheduler: &Scheduler) -> bool {
        let mut stalled = self.rows.stalled.iter().filter_map(|waiter| scheduler.get(waiter.job));
        stalled.any(|job| job.demanded() && !job.is_scanning())
    }

    pub fn on_rows_sent(&mut self, scheduler: &mut Scheduler) {
        let stalled = std::mem::take(&mut self.rows).stalled;
        scheduler.wake_all(stalled);
    }
}

/// What the `s` row calls the code that makes an index's entries. No hash starts with `v`.
fn maker_of(program: &Program, index: &Name) -> String {
    let spec = program.manifest.indexes.iter().find(|spec| spec.name == *index);
    match (spec.and_then(|spec| spec.version.as_ref()), program.bounds.cpu_ms) {
        (Some(version), _) => format!("v{version}"),
        // A document that has failed under one limit may pass under another.
        (None, Some(cpu_ms)) => format!("{} {}", program.code, cpu_ms.get()),
        (None, None) => program.code.to_string(),
    }
}

/// The id that the scan for this code has reached. `None` if it has ended.
fn scanned_through(host: &mut RunHost<'_>, rows: &Rows, code: &str) -> Result<Option<Text>, Blocked> {
    let state = host.get_rows(&[rows.row(Section::State, "")])?.remove(0);
    Ok(match state.and_then(|row| serde_json::from_slice(row.as_bytes()).ok()) {
        Some::<(String, _)>((scanned_for, scanned)) if scanned_for == code => scanned,
        _ => Some(Text::default()),
    })
}

/// A new `t` row disturbs no one, so this is true only at this instant, or for as long as the batch is racing.
fn first_to_do(host: &mut RunHost<'_>, rows: &Rows, goal: &Goal) -> Result<Vec<(DocId, Json)>, Blocked> {
    let above = goal.after.as_ref().map(|id| rows.row(Section::Todo, id).as_str().into());
    host.list_rows(IdRange { above, ..rows.range(Section::Todo, "") }, goal.batch + 1, false)
}

fn pick_batch(host: &mut RunHost<'_>, rows: &Rows, goal: &Goal) -> Result<IndexBatch, Blocked> {
    let todo = first_to_do(host, rows, goal)?;
    let is_last = todo.len() <= goal.batch;
    let mut batch = IndexBatch { docs: Vec::new(), is_last, is_racing: is_last || goal.is_demanded };
    if let Some(range) = goal.range.clone().filter(|_| batch.is_racing) {
        host.try_record(&Edge::Range(range));
    }
    let ids = Vec::from_iter(todo.iter().take(goal.batch).map(|(row, _)| rows.document_of(row)));
    let is_covered = |id: &DocId| goal.range.as_ref().is_some_and(|range| range.contains(id));
    let values = host.get_many(&Vec::from_iter(ids.iter().filter(|id| is_covered(id)).cloned()));
    host.get_rows(&Vec::from_iter(ids.iter().map(|id| rows.row(Section::Entries, id))))?;
    let mut values = values?.into_iter();
    for id in ids {
        let value = if is_covered(&id) { values.next().flatten().and_then(Result::ok) } else { None };
        batch.docs.push((id, value));
    }
    Ok(batch)
}

impl Deriver<'_> {
    pub fn host(&mut self, owner: JobId) -> RunHost<'_> {
        self.scheduler.host(self.view, self.graph.members(), self.graph.version(), owner)
    }

    /// Gives an index's node its prefix. Writes have gone unnoted if it had another, or none.
    pub fn set_indexed_range(&mut self, index: CellIx, prefix: Option<Text>) {
        let inputs = Vec::from_iter(prefix.map(|prefix| Edge::Range(Arc::new(IdRange::under(prefix)))));
        if *self.view.node(index).inputs != *inputs {
            self.graph.set_inputs(self.view, index, &inputs);
            self.graph.list_unsent(self.view, index);
            self.scan_again(index);
        }
    }

    pub fn scan_again(&mut self, index: CellIx) {
        let state = Rows::of(&self.view.cache()[index].id).row(Section::State, "");
        self.graph.set_row(self.view, &state, None);
        self.disturb(&state, Cause::Client);
        self.make_dirty(index);
        self.graph.builds.abandon(index);
        self.wake_build(index);
    }

    /// Notes those of the sorted ids that the index covers.
    pub fn note_writes(&mut self, index: CellIx, ids: &[DocId]) {
        if let Some(range) = self.view.cache()[index].indexed_range().cloned() {
            self.note_for_index(index, range.among(ids));
        }
    }

    pub(super) fn note_for_index<'a>(&mut self, index: CellIx, ids: impl IntoIterator<Item = &'a DocId>) {
        let rows = Rows::of(&self.view.cache()[index].id);
        let is_confined = self.view.is_confined(&self.view.names_of(index).0);
        for id in ids {
            #[cfg(feature = "testing")]
            crate::testing::note_visit();
            let node = self.view.node(index);
            node.backlog = (node.backlog + 1) % LAGGING_AT;
            let is_far_behind = self.graph.rows.todo_bytes[usize::from(is_confined)] >= TODO_BYTES;
            if node.backlog == 0 || is_far_behind {
                self.graph.lagging.indexes.insert(index);
            }
            if is_far_behind {
                mark!("an index falls so far behind that it is scanned");
                self.graph.lagging.has_restarted_scans |= !is_confined;
                return self.scan_again(index);
            }
            let row = rows.row(Section::Todo, id);
            self.graph.rows.todo_bytes[usize::from(is_confined)] +=
                self.graph.set_row(self.view, &row, Some(Json::NULL));
        }
    }

    /// Gives the documents for the job to run the index's functions on, if that is its next step.
    pub fn step_index(&mut self, cx: &Context, id: JobId, index: CellIx) -> Result<Vec<DocId>, Halt> {
        let owner = self.scheduler[id].owner(id);
        let most = usize::from(self.view.node(index).batch);
        let lacking = if owner == id {
            let docs = self.batch_for(cx, id, index)?.docs;
            let indexing = self.scheduler[id].attempt_mut().indexing();
            let lacking = docs.into_iter().filter(|doc| indexing.batch_entry(doc).is_none());
            lacking.filter_map(|(id, value)| Some((id, value?))).take(most).collect()
        } else {
            self.host(owner).unindexed_writes(index, most)
        };
        if !lacking.is_empty() {
            let ids = lacking.iter().map(|(id, _)| id.clone()).collect();
            self.scheduler[id].begin_indexing(lacking);
            return Ok(ids);
        }
        if owner == id {
            return Err(self.end_batch(cx, id, index));
        }
        self.scheduler.end_job(self.view, id);
        Err(Halt::Settled)
    }

    fn batch_for(&mut self, cx: &Context, id: JobId, index: CellIx) -> Result<IndexBatch, Halt> {
        if let Some(batch) = &self.scheduler[id].attempt_mut().indexing().batch {
            return Ok(batch.clone());
        }
        let range = self.view.cache()[index].indexed_range().cloned();
        let (_, name) = self.view.names_of(index);
        let code =
            self.view.program_of_index(index).map(|program| maker_of(program, &name)).unwrap_or_default();
        let (batch, is_demanded) = (self.view.node(index).batch.into(), self.scheduler[id].demanded());
        let (rows, goal) =
            (Rows::of(&self.view.cache()[index].id), Goal { range, batch, is_demanded, after: None });
        let was_scanning = self.scheduler[id].is_scanning();
        let scanned = self.read_for(id, |host| {
            let scanned = scanned_through(host, &rows, &code);
            // Most indexes are not being built, and their two loads can go together.
            scanned.inspect_err(|_| _ = (!was_scanning).then(|| first_to_do(host, &rows, &goal)))
        });
        let is_scanning = self.follow_state(index, code, scanned?);
        self.scheduler[id].note_scanning(is_scanning);
        let may_not_grow = self.graph.may_not_grow(self.view, cx.now, index) && goal.range.is_some();
        let batch = if !self.scheduler[id].is_scanning() {
            let batch = self.read_for(id, |host| pick_batch(host, &rows, &goal))?;
            if self.deserves_retry(id, index, &batch.docs)? {
                self.retry_index(id, index);
                return Err(Halt::Settled);
            }
            Some(batch).filter(|batch| !may_not_grow || batch.docs.iter().all(|(_, value)| value.is_none()))
        } else if may_not_grow {
            None
        } else {
            return Err(Halt::Builds);
        };
        let batch = batch.map_or_else(|| self.next_deletions(cx, id, index, goal), Ok)?;
        if !batch.docs.is_empty() && self.graph.rows.bytes >= cx.config.derived_bytes {
            self.scheduler.spoil(self.view, id);
            self.stall(id, index);
            return Err(Halt::Settled);
        }
        self.scheduler[id].attempt_mut().indexing().batch = Some(batch.clone());
        Ok(batch)
    }

    /// An index that may not grow still drops the rows of deleted documents, which may be what makes room for the rest.
    /// Its job fails once none is left. A confined program's gives up its other `t` rows too, which take the owner's room.
    fn next_deletions(
        &mut self,
        cx: &Context,
        id: JobId,
        index: CellIx,
        goal: Goal,
    ) -> Result<IndexBatch, Halt> {
        let rows = Rows::of(&self.view.cache()[index].id);
        let goal = Goal { after: self.scheduler[id].kept_through().clone(), is_demanded: false, ..goal };
        let mut batch = self.read_for(id, |host| pick_batch(host, &rows, &goal))?;
        let last = batch.docs.last().map(|(id, _)| id.clone());
        let written = Vec::from_iter(batch.docs.extract_if(.., |(_, value)| value.is_some()));
        if !batch.docs.is_empty() {
            // A build must begin from these rows.
            self.graph.builds.abandon(index);
            return Ok(IndexBatch { is_last: false, is_racing: false, ..batch });
        }
        let drops_notes = !written.is_empty() && self.view.is_confined(&self.view.names_of(index).0);
        if drops_notes && self.graph.rows.bytes >= cx.config.derived_bytes {
            self.scheduler.spoil(self.view, id);
            self.stall(id, index);
            return Err(Halt::Settled);
        }
        if !batch.is_last {
            self.scheduler[id].keep_through(last);
            self.scheduler.start_afresh(self.view, id, false);
            self.scheduler.line_up_as_long(id);
        }
        let notes = written.into_iter().filter(|_| drops_notes).map(|(doc, _)| doc).collect();
        Err(Halt::NoRoom { is_last: batch.is_last, notes })
    }

    /// A scan stands in for these documents' `t` rows, and commits with their removal.
    pub fn drop_notes(&mut self, index: CellIx, docs: &[DocId]) {
        if docs.is_empty() {
            return;
        }
        let rows = Rows::of(&self.view.cache()[index].id);
        self.scan_again(index);
        for doc in docs {
            let bytes = self.graph.set_row(self.view, &rows.row(Section::Todo, doc), None);
            self.note_batch(index, 0, bytes);
        }
    }

    pub(super) fn read_for<T>(
        &mut self,
        id: JobId,
        read: impl FnOnce(&mut RunHost<'_>) -> Result<T, Blocked>,
    ) -> Result<T, Halt> {
        let mut host = self.host(id);
        read(&mut host).map_err(|Blocked| Halt::Blocked(host.lacks.into()))
    }

    fn stall(&mut self, id: JobId, index: CellIx) {
        self.graph.lagging.indexes.insert(index);
        mark!("an index waits for a wave to take its rows");
        self.await_wave(id);
    }

    pub fn await_wave(&mut self, id: JobId) {
        let job = &mut self.scheduler[id];
        job.wait_for_wave();
        self.graph.rows.stalled.push(job.waiter(id));
        self.scheduler.lift_shield(id);
    }

    /// Takes the result of a run of an index's functions. One that has failed is split, down to its culprit.
    pub fn on_entries(&mut self, id: JobId, index: CellIx, outcome: DerivedValue) {
        let docs = self.scheduler[id].end_indexing();
        let (owner, batch) = (self.scheduler[id].owner(id), self.view.node(index).batch);
        if let Some(entries) = entries_in(outcome, docs.len()) {
            let fitting = BATCH_BYTES * docs.len() / docs.size().max(1);
            self.view.node(index).batch = fitting.clamp(1, MOST_BATCH.min(2 * batch).into()) as u16;
            let indexing = self.scheduler[owner].attempt_mut().indexing();
            for (doc, entry) in docs.into_iter().zip(entries) {
                match owner == id {
                    true => drop(indexing.batch_entries.insert(doc.0, entry)),
                    false => indexing.own.add(index, doc, entry),
                }
            }
        } else {
            mark!("a batch of an index is split");
            self.view.node(index).batch =
                (if docs.is_empty() { batch } else { docs.len() as u16 } / 2).max(1);
            if owner == id {
                self.scheduler.spoil(self.view, id);
            }
        }
        self.scheduler.line_up_first(id);
    }

    fn end_batch(&mut self, cx: &Context, id: JobId, index: CellIx) -> Halt {
        if self.graph.rows.bytes >= UNSENT_BYTES {
            self.stall(id, index);
            return Halt::Settled;
        }
        let rows = Rows::of(&self.view.cache()[index].id);
        let mut host = self.host(id);
        let indexing = host.attempt.indexing();
        let batch = indexing.batch.clone().expect("the job has a batch");
        let entries: Vec<_> = batch.docs.iter().filter_map(|doc| indexing.batch_entry(doc)).collect();
        // After a wait for its totals, this changes nothing more.
        let Ok(count) = host.replace_entries(&rows, &entries, UNSENT_BYTES) else {
            return Halt::Blocked(host.lacks.into());
        };
        // Documents with many keys have far more bytes of rows than of their own.
        if count < entries.len() {
            self.view.node(index).batch = (BATCH_BYTES * count / UNSENT_BYTES).max(1) as u16;
            self.scheduler.spoil(self.view, id);
            self.scheduler.line_up_first(id);
            return Halt::Settled;
        }
        let Ok(mut changed) = host.take_changed_rows() else { return Halt::Blocked(host.lacks.into()) };
        let row_bytes: usize = changed.iter().map(|(row, value)| row.size() + value.size()).sum();
        if row_bytes > BATCH_BYTES {
            self.view.node(index).batch = (BATCH_BYTES * batch.docs.len() / row_bytes).max(1) as u16;
        }
        if self.puts_off(cx, id, row_bytes) {
            return Halt::Settled;
        }
        let is_gone = batch.is_last && self.view.cache()[index].indexed_range().is_none();
        if is_gone {
            changed.insert(rows.row(Section::State, ""), None);
        } else if !batch.is_last {
            mark!("an index is more than a batch behind");
        }
        self.scheduler.start_afresh(self.view, id, batch.is_racing);
        let cause = Cause::Run { hops: self.view.hops_of(index) };
        let mut bytes = 0;
        for (row, value) in changed {
            let added = self.graph.set_row(self.view, &row, value);
            if added > 0 {
                self.disturb(&row, cause);
            }
            bytes += added;
        }
        for (doc, _) in &batch.docs {
            bytes += self.graph.set_row(self.view, &rows.row(Section::Todo, doc), None);
        }
        self.note_batch(index, batch.docs.len(), bytes);
        if batch.is_last {
            self.view.node(index).backlog = 0;
        }
        let has_caught_up = batch.is_last && self.graph.lagging.indexes.remove(&index);
        let patron =
            (has_caught_up && self.scheduler[id].demanded()).then(|| self.scheduler[id].patron().job);
        if is_gone {
            let id = self.view.cache()[index].id.clone();
            self.remove_node(&id);
        } else if batch.is_last {
            self.graph.list_unsent(self.view, index);
            self.end_deriving(id, index);
        } else {
            self.scheduler.line_up_as_long(id);
        }
        patron.map_or(Halt::Settled, Halt::CaughtUpFor)
    }

    /// So many documents have been taken in, and their rows add `bytes` to the next wave.
    pub(super) fn note_batch(&mut self, index: CellIx, docs: usize, bytes: usize) {
        self.graph.rows.bytes += bytes;
        self.graph.unsent_bytes += bytes;
        self.graph.lagging.indexed += docs;
        let node = self.view.node(index);
        node.backlog = usize::from(node.backlog).saturating_sub(docs) as u16;
    }
}
