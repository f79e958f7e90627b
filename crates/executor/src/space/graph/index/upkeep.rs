//! Brings an index's rows up to date, a batch of documents at a time.
//!
//! A change to the view of a document leaves a `t` row. So after each wave, a document's stored entry is right
//! unless a `t` row or a change row names it, or a scan has yet to reach it. A withdrawn run is just one more change.
//!
//! A new version, or without one any new code, starts a scan (see `build`). A scan for an index that is gone empties it,
//! and only then does its node go too.

use std::sync::Arc;

use tidewell_model::hops::Hops;
use tidewell_model::index::IndexEntry;
use tidewell_model::program::Program;
use tidewell_model::run::{Blocked, Host, Runner};
use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, Json, Name, Text, mark};

use super::rows::{Rows, Section};
use crate::cache::{CellIx, Edge, JobId, Reader};
use crate::context::Context;
use crate::loader::{Priority, Waiter, Want};
use crate::party::Party;
use crate::size::{MIB, Size};
use crate::space::scheduler::host::RunHost;
use crate::space::scheduler::job::{Task, Wait};
use crate::space::{Cause, Graph, Space, SpaceView};

pub const FIRST_BATCH: u16 = 64;
pub const MOST_BATCH: u16 = 512;
pub const BATCH_BYTES: usize = MIB;
/// With this much waiting for a wave, no batch ends.
const UNSENT_BYTES: usize = 4 * MIB;
/// About as many small documents as fill a wave with their rows.
const LAGGING_AT: u16 = 15_000;
/// Beyond this, a scan stands in for more `t` rows.
const TODO_BYTES: usize = 16 * MIB;
const MESSAGE_BYTES: usize = 1024;

/// What the next wave must carry, since an index's rows commit together.
#[derive(Default)]
pub struct UnsentRows {
    pub bytes: usize,
    todo_bytes: usize,
    /// Jobs that wait for them to go.
    stalled: Vec<Waiter>,
}

#[derive(Clone)]
pub struct IndexBatch {
    docs: Vec<(DocId, Option<Json>)>,
    is_last: bool,
    /// Any write under the prefix spoils it, so that in the end the writers give way.
    is_racing: bool,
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
    pub(super) fn set_row(&mut self, view: &mut SpaceView, id: &DocId, value: Option<Json>) -> usize {
        let (ix, value) = (view.cache.intern(id), value.map(Ok));
        if view.cache.document(ix) == Some(&value) {
            return 0;
        }
        let bytes = id.size() + value.size();
        view.cache.set_pending(ix, Some(value));
        view.cache[ix].ledger.value_changed = true;
        self.list_unsent(view, ix);
        bytes
    }
}

impl Space {
    /// Gives an index's node its prefix. Writes have gone unnoted if it had another, or none.
    pub(in crate::space) fn set_indexed_range(&mut self, index: CellIx, prefix: Option<Text>) {
        let inputs = Vec::from_iter(prefix.map(|prefix| Edge::Range(Arc::new(IdRange::under(prefix)))));
        if self.view.node(index).inputs != inputs {
            self.graph.set_inputs(&mut self.view, index, inputs);
            self.graph.list_unsent(&mut self.view, index);
            self.scan_again(index);
        }
    }

    pub(in crate::space) fn scan_again(&mut self, index: CellIx) {
        let state = Rows::of(&self.view.cache[index].id).row(Section::State, "");
        self.graph.set_row(&mut self.view, &state, None);
        self.disturb(&state, Cause::Client);
        self.make_dirty(index);
        self.graph.builds.abandon(index);
        self.wake_build(index);
    }

    /// Notes those of the sorted ids that the index covers.
    pub(in crate::space) fn note_writes(&mut self, index: CellIx, ids: &[DocId]) {
        if let Some(range) = self.view.cache[index].indexed_range().cloned() {
            self.note_for_index(index, range.among(ids));
        }
    }

    pub(super) fn note_for_index<'a>(&mut self, index: CellIx, ids: impl IntoIterator<Item = &'a DocId>) {
        let rows = Rows::of(&self.view.cache[index].id);
        for id in ids {
            #[cfg(feature = "testing")]
            crate::testing::note_visit();
            let node = self.view.node(index);
            node.backlog = (node.backlog + 1) % LAGGING_AT;
            let is_far_behind = self.graph.rows.todo_bytes >= TODO_BYTES;
            if node.backlog == 0 || is_far_behind {
                self.graph.lagging.indexes.insert(index);
            }
            if is_far_behind {
                mark!("an index falls so far behind that it is scanned");
                self.graph.lagging.has_restarted_scans = true;
                return self.scan_again(index);
            }
            let row = rows.row(Section::Todo, id);
            self.graph.rows.todo_bytes += self.graph.set_row(&mut self.view, &row, Some(Json::NULL));
        }
    }

    /// A handler that reads a document may well write it. With its old entries at hand, its indexes commit in the same wave.
    pub(in crate::space) fn load_entries_with(&mut self, want: &Want, priority: Priority, party: Party) {
        let Want::Doc(doc) = want else { return };
        let id = &self.view.cache[*doc].id;
        let row_of = |reader| match reader {
            Reader::Node(ix) if self.view.cache[ix].is_index() => {
                Some(Rows::of(&self.view.cache[ix].id).row(Section::Entries, id))
            }
            _ => None,
        };
        for row in Vec::from_iter(self.view.cache.range_readers_of(id).filter_map(row_of)) {
            let ix = self.view.cache.intern(&row);
            if self.view.cache.document(ix).is_none() {
                self.view.load(Want::Doc(ix), priority, party, None);
            }
        }
    }

    /// Whether a reader waits for an index that can go on only after a wave, and is not scanning.
    pub(in crate::space) fn awaits_stalled_index(&self) -> bool {
        let mut stalled = self.graph.rows.stalled.iter().filter_map(|waiter| self.scheduler.get(waiter.job));
        stalled.any(|job| job.demanded && !job.is_scanning)
    }

    pub(in crate::space) fn on_rows_sent(&mut self) {
        let stalled = std::mem::take(&mut self.graph.rows).stalled;
        self.wake_all(stalled);
    }

    /// Gives the documents for the job to run the index's functions on, if that is its next step.
    pub(in crate::space) fn step_index(
        &mut self,
        cx: &mut Context,
        runner: &impl Runner,
        id: JobId,
        index: CellIx,
    ) -> Option<Vec<DocId>> {
        let owner = self.scheduler[id].owner(id);
        let docs = if owner == id {
            self.batch_for(cx, runner, id, index)?.docs
        } else {
            self.host(owner).unseen_writes(index)
        };
        let most = usize::from(self.view.node(index).batch);
        let indexing = self.scheduler[owner].attempt.indexing();
        let lacking = docs.into_iter().filter(|doc| indexing.entry(index, doc).is_none());
        let lacking: Vec<_> = lacking.filter_map(|(id, value)| Some((id, value?))).take(most).collect();
        if !lacking.is_empty() {
            let ids = lacking.iter().map(|(id, _)| id.clone()).collect();
            self.scheduler[id].to_index = lacking;
            return Some(ids);
        }
        if owner == id {
            self.end_batch(cx, id, index);
        } else {
            self.end_job(id);
        }
        None
    }

    /// `None` if the job must wait.
    fn batch_for(
        &mut self,
        cx: &mut Context,
        runner: &impl Runner,
        id: JobId,
        index: CellIx,
    ) -> Option<IndexBatch> {
        if let Some(batch) = &self.scheduler[id].attempt.indexing().batch {
            return Some(batch.clone());
        }
        let range = self.view.cache[index].indexed_range().cloned();
        let (_, name) = self.view.names_of(index);
        let code = self.program_of_index(index).map(|program| maker_of(program, &name)).unwrap_or_default();
        let (batch, is_demanded) = (self.view.node(index).batch.into(), self.scheduler[id].demanded);
        let (rows, goal) =
            (Rows::of(&self.view.cache[index].id), Goal { range, batch, is_demanded, after: None });
        let was_scanning = self.scheduler[id].is_scanning;
        let scanned = self.read_for(cx, id, |host| {
            let scanned = scanned_through(host, &rows, &code);
            // Most indexes are not being built, and their two loads can go together.
            scanned.inspect_err(|_| _ = (!was_scanning).then(|| first_to_do(host, &rows, &goal)))
        });
        self.scheduler[id].is_scanning = self.follow_state(index, code, scanned.ok()?);
        let may_not_grow = self.may_not_grow(cx.now, index) && goal.range.is_some();
        let batch = if !self.scheduler[id].is_scanning {
            let batch = self.read_for(cx, id, |host| pick_batch(host, &rows, &goal)).ok()?;
            if self.deserves_retry(cx, id, index, &batch.docs).ok()? {
                self.retry_index(id, index);
                return None;
            }
            Some(batch).filter(|batch| !may_not_grow || batch.docs.iter().all(|(_, value)| value.is_none()))
        } else if may_not_grow {
            None
        } else {
            self.step_build(cx, runner, id, index);
            return None;
        };
        let batch = batch.or_else(|| self.next_deletions(cx, id, index, goal))?;
        if !batch.docs.is_empty() && self.graph.rows.bytes >= cx.config.derived_bytes {
            self.spoil(id);
            self.stall(id, index);
            return None;
        }
        self.scheduler[id].attempt.indexing().batch = Some(batch.clone());
        Some(batch)
    }

    /// An index that may not grow still drops the rows of deleted documents, which may be what makes room for the rest.
    /// Its job fails once none is left. A confined program's gives up its other `t` rows too, which take the owner's room.
    fn next_deletions(
        &mut self,
        cx: &mut Context,
        id: JobId,
        index: CellIx,
        goal: Goal,
    ) -> Option<IndexBatch> {
        let rows = Rows::of(&self.view.cache[index].id);
        let goal = Goal { after: self.scheduler[id].kept_through.clone(), is_demanded: false, ..goal };
        let mut batch = self.read_for(cx, id, |host| pick_batch(host, &rows, &goal)).ok()?;
        let last = batch.docs.last().map(|(id, _)| id.clone());
        let written = Vec::from_iter(batch.docs.extract_if(.., |(_, value)| value.is_some()));
        if !batch.docs.is_empty() {
            // A build must begin from these rows.
            self.graph.builds.abandon(index);
            return Some(IndexBatch { is_last: false, is_racing: false, ..batch });
        }
        let drops_notes = !written.is_empty() && self.view.is_confined(&self.view.names_of(index).0);
        if drops_notes && self.graph.rows.bytes >= cx.config.derived_bytes {
            self.spoil(id);
            self.stall(id, index);
            return None;
        }
        if batch.is_last {
            self.fail_for_room(cx, id);
        } else {
            self.scheduler[id].kept_through = last;
            self.start_afresh(id, false);
            self.scheduler.line_up_as_long(id);
        }
        if drops_notes {
            // The scan stands in for them, and commits with their removal.
            self.scan_again(index);
            for (doc, _) in &written {
                let bytes = self.graph.set_row(&mut self.view, &rows.row(Section::Todo, doc), None);
                self.note_batch(index, 0, bytes);
            }
        }
        None
    }

    /// `None` for an index that is gone.
    pub(super) fn program_of_index(&self, index: CellIx) -> Option<&Program> {
        self.view.cache[index].indexed_range()?;
        self.view.programs().get(&self.view.names_of(index).0)
    }

    /// If the read blocks, the job waits for what it lacks.
    pub(super) fn read_for<T>(
        &mut self,
        cx: &mut Context,
        id: JobId,
        read: impl FnOnce(&mut RunHost<'_>) -> Result<T, Blocked>,
    ) -> Result<T, Blocked> {
        let mut host = self.host(id);
        let (read, lacks) = (read(&mut host), host.lacks);
        read.inspect_err(|_| self.on_blocked(cx, id, lacks))
    }

    fn stall(&mut self, id: JobId, index: CellIx) {
        self.graph.lagging.indexes.insert(index);
        mark!("an index waits for a wave to take its rows");
        self.await_wave(id);
    }

    pub(in crate::space::graph) fn await_wave(&mut self, id: JobId) {
        let job = &mut self.scheduler[id];
        job.wait = Wait::Wave;
        let waiter = Waiter { job: id, ticket: job.ticket };
        self.graph.rows.stalled.push(waiter);
        self.lift_shield(id);
    }

    /// Takes the result of a run of an index's functions. One that has failed is split, down to its culprit.
    pub(in crate::space) fn on_entries(&mut self, id: JobId, index: CellIx, outcome: DerivedValue) {
        let docs = std::mem::take(&mut self.scheduler[id].to_index);
        let (owner, batch) = (self.scheduler[id].owner(id), self.view.node(index).batch);
        if let Some(entries) = entries_in(outcome, docs.len()) {
            let fitting = BATCH_BYTES * docs.len() / docs.size().max(1);
            self.view.node(index).batch = fitting.clamp(1, MOST_BATCH.min(2 * batch).into()) as u16;
            let keys = docs.into_iter().map(|(id, value)| (index, id, value));
            self.scheduler[owner].attempt.indexing().entries.extend(keys.zip(entries));
        } else {
            mark!("a batch of an index is split");
            self.view.node(index).batch =
                (if docs.is_empty() { batch } else { docs.len() as u16 } / 2).max(1);
            if owner == id {
                self.spoil(id);
            }
        }
        self.scheduler.line_up_first(id);
    }

    fn end_batch(&mut self, cx: &mut Context, id: JobId, index: CellIx) {
        if self.graph.rows.bytes >= UNSENT_BYTES {
            return self.stall(id, index);
        }
        let rows = Rows::of(&self.view.cache[index].id);
        let mut host = self.host(id);
        let indexing = host.attempt.indexing();
        let batch = indexing.batch.clone().expect("the job has a batch");
        let entries: Vec<_> = batch.docs.iter().filter_map(|doc| indexing.entry(index, doc)).collect();
        let (replaced, lacks) = (rows.replace(&mut host, &entries), host.lacks);
        if replaced.is_err() {
            return self.on_blocked(cx, id, lacks);
        }
        let mut changed = std::mem::take(&mut self.scheduler[id].attempt.indexing().rows);
        // Documents with many keys have far more bytes of rows than of their own.
        let row_bytes: usize = changed.iter().map(|(row, value)| row.size() + value.size()).sum();
        if row_bytes > BATCH_BYTES {
            self.view.node(index).batch = (BATCH_BYTES * batch.docs.len() / row_bytes).max(1) as u16;
            if row_bytes > UNSENT_BYTES && batch.docs.len() > 1 {
                self.spoil(id);
                return self.scheduler.line_up_first(id);
            }
        }
        let is_gone = batch.is_last && self.view.cache[index].indexed_range().is_none();
        if is_gone {
            changed.insert(rows.row(Section::State, ""), None);
        } else if !batch.is_last {
            mark!("an index is more than a batch behind");
        }
        self.start_afresh(id, batch.is_racing);
        let cause = Cause::Run { hops: self.hops_of(index) };
        let mut bytes = 0;
        for (row, value) in changed {
            let added = self.graph.set_row(&mut self.view, &row, value);
            if added > 0 {
                self.disturb(&row, cause);
            }
            bytes += added;
        }
        for (doc, _) in &batch.docs {
            bytes += self.graph.set_row(&mut self.view, &rows.row(Section::Todo, doc), None);
        }
        self.note_batch(index, batch.docs.len(), bytes);
        if batch.is_last {
            self.view.node(index).backlog = 0;
        }
        if batch.is_last && self.graph.lagging.indexes.remove(&index) && self.scheduler[id].demanded {
            self.get_into_next_wave(self.scheduler[id].patron.job, cx.now);
        }
        if is_gone {
            let id = self.view.cache[index].id.clone();
            self.remove_node(&id);
        } else if batch.is_last {
            self.graph.list_unsent(&mut self.view, index);
            self.end_deriving(id, index);
        } else {
            self.scheduler.line_up_as_long(id);
        }
    }

    pub(super) fn hops_of(&self, index: CellIx) -> Hops {
        self.view.cache[index].node.as_ref().and_then(|node| node.hops).unwrap_or_default()
    }

    /// So many documents have been taken in, and their rows add `bytes` to the next wave.
    pub(super) fn note_batch(&mut self, index: CellIx, docs: usize, bytes: usize) {
        self.graph.rows.bytes += bytes;
        self.graph.unsent_bytes += bytes;
        self.graph.lagging.indexed += docs;
        let node = self.view.node(index);
        node.backlog = usize::from(node.backlog).saturating_sub(docs) as u16;
    }

    /// The index that a job is for.
    pub(in crate::space) fn index_of(&self, id: JobId) -> Option<CellIx> {
        let (Task::Derive(cell) | Task::Private { cell, .. }) = self.scheduler[id].task else { return None };
        self.view.cache[cell].is_index().then_some(cell)
    }
}

/// The entries that a run has made for so many documents. `None` if it has failed, and one of several is the culprit.
pub fn entries_in(outcome: DerivedValue, count: usize) -> Option<Vec<Option<Json>>> {
    let entries = outcome.map_err(|error| error.message).and_then(|result| {
        IndexEntry::split(&result, count).ok_or_else(|| "the module has changed built-ins".to_owned())
    });
    match entries {
        Err(why) if count == 1 => Some(vec![Some(Json::of(&&why[..why.floor_char_boundary(MESSAGE_BYTES)]))]),
        entries => Some(entries.ok()?.into_iter().map(|it| Some(IndexEntry::stored(it?))).collect()),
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
