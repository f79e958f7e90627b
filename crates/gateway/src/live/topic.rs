//! The state of some targets, and how far each of its readers has got.
//!
//! A reader is only a place in the list of recent changes. That list is kept no larger than the state,
//! so a slow reader costs no memory: it falls off the end and is given the whole state.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Waker;

use bytes::Bytes;
use tidewell_model::load::Versioned;
use tidewell_model::watch::Target;
use tidewell_model::{ApiError, DocId, ErrorCode, Json, Seq, Tenant, limits, mark};

use super::goals::Goals;
use crate::shown_doc::{Disclosure, ShownDoc};

const ENTRY_BYTES: usize = 96;
/// What a document's text usually has beside its id and its value.
const FIELDS_BYTES: usize = 40;
const TARGET_BYTES: usize = 176;

pub type ReaderId = u64;

/// A document as updates show it.
#[derive(Clone)]
pub struct Entry {
    /// 0 if it is absent.
    version: Seq,
    pub text: DocText,
}

#[derive(Clone, PartialEq, Eq)]
pub struct DocText {
    whole: Bytes,
    /// For an error, with only its code.
    brief: Option<Box<Bytes>>,
}

impl DocText {
    pub fn len(&self) -> usize {
        self.whole.len() + self.brief.as_ref().map_or(0, |text| text.len())
    }

    pub fn with(&self, disclosure: Disclosure) -> &[u8] {
        self.brief.as_deref().filter(|_| disclosure == Disclosure::Code).unwrap_or(&self.whole)
    }
}

impl Entry {
    pub fn new(id: &DocId, doc: Option<&Versioned>) -> Self {
        let render = |disclosure| -> Bytes {
            let value = doc.and_then(|doc| doc.value.as_ref().ok());
            let mut text = Vec::with_capacity(FIELDS_BYTES + id.len() + value.map_or(0, Json::byte_len));
            serde_json::to_writer(&mut text, &ShownDoc::new(id, doc, disclosure))
                .expect("a document is plain JSON");
            text.into_boxed_slice().into()
        };
        let brief = doc.filter(|doc| doc.value.is_err()).map(|_| Box::new(render(Disclosure::Code)));
        Self {
            version: doc.map_or(0, |doc| doc.version),
            text: DocText { whole: render(Disclosure::All), brief },
        }
    }

    pub fn memory(&self) -> usize {
        ENTRY_BYTES + self.text.len()
    }
}

#[derive(Clone)]
pub struct Update {
    pub seq: Seq,
    pub reset: bool,
    pub docs: Arc<[DocText]>,
}

impl Update {
    pub fn unchanged(seq: Seq) -> Self {
        Self { seq, reset: false, docs: Arc::default() }
    }

    pub fn bytes(&self) -> usize {
        self.docs.iter().map(|text| text.len() + ENTRY_BYTES).sum()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Bookmark {
    /// It must see no state until a read that began after it came has been applied.
    Joining,
    Start,
    /// It has had this many of the topic's changes.
    After(u64),
}

struct Reader {
    place: Bookmark,
    /// The seq of its last update.
    told: Seq,
    waker: Option<Waker>,
}

/// Documents with the sum of their sizes.
#[derive(Default)]
struct Entries<T> {
    map: BTreeMap<DocId, (Entry, T)>,
    bytes: usize,
}

impl<T> Entries<T> {
    fn insert(&mut self, id: DocId, entry: Entry, note: T) {
        self.bytes += entry.text.len();
        self.bytes -= self.map.insert(id, (entry, note)).map_or(0, |(old, _)| old.text.len());
    }

    fn remove(&mut self, id: &DocId) {
        self.bytes -= self.map.remove(id).map_or(0, |(old, _)| old.text.len());
    }

    fn exceed(&self, times_the_limit: usize) -> bool {
        self.map.len() > times_the_limit * limits::WATCH_DOCS
            || self.bytes > times_the_limit * limits::WATCH_BYTES
    }

    fn memory(&self) -> usize {
        self.bytes + self.map.len() * ENTRY_BYTES
    }
}

pub struct Topic {
    /// Sorted.
    pub targets: Arc<[Target]>,
    target_bytes: usize,
    pub has_derived: bool,
    /// From its watchers, or else its first subscription. Its calls name it, so that no reader learns of another.
    pub tenant: Option<Tenant>,
    seq: Seq,
    state: Entries<()>,
    /// A read has been applied since the last gap, so the state can follow the pushes.
    is_following: bool,
    /// The last pushed value of each document that the state does not have yet, with its seq.
    held: Entries<Seq>,
    /// The last push's seq, and whether it was settled.
    pushed: (Seq, bool),
    change_count: u64,
    changes: VecDeque<Update>,
    change_bytes: usize,
    readers: BTreeMap<ReaderId, Reader>,
    /// Those that have had every change. A change costs nothing for the others.
    current: BTreeSet<ReaderId>,
    joining: Vec<ReaderId>,
    /// The readers that are owed an update even if nothing changes.
    goals: BTreeMap<ReaderId, Goals>,
    error: Option<ApiError>,
}

impl Topic {
    pub fn new(tenant: Option<Tenant>, targets: Arc<[Target]>) -> Self {
        Self {
            target_bytes: targets.iter().map(|target| TARGET_BYTES + target.as_str().len()).sum(),
            has_derived: targets.iter().any(Target::is_derived),
            targets,
            tenant,
            seq: 0,
            state: Entries::default(),
            is_following: false,
            held: Entries::default(),
            pushed: (0, false),
            change_count: 0,
            changes: VecDeque::new(),
            change_bytes: 0,
            readers: BTreeMap::new(),
            current: BTreeSet::new(),
            joining: Vec::new(),
            goals: BTreeMap::new(),
            error: None,
        }
    }

    pub fn memory(&self) -> usize {
        self.target_bytes + self.state.memory() + self.held.memory() + self.change_bytes
    }

    pub fn reader_count(&self) -> usize {
        self.readers.len()
    }

    pub fn newest_reader(&self) -> Option<ReaderId> {
        self.readers.keys().next_back().copied()
    }

    pub fn has_ended(&self) -> bool {
        self.error.is_some() || self.readers.is_empty()
    }

    /// Whether some readers wait for their first state.
    pub fn needs_read(&self) -> bool {
        !self.is_following || !self.joining.is_empty()
    }

    /// The seq of the last push, if its writes cannot be shown yet.
    pub fn held_through(&self) -> Option<Seq> {
        (!self.held.map.is_empty()).then_some(self.pushed.0)
    }

    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// The newest seq that it knows to have committed.
    pub fn seen(&self) -> Seq {
        self.seq.max(self.pushed.0)
    }

    /// Pushes may have been missed.
    pub fn stop_following(&mut self) {
        (self.is_following, self.held, self.pushed) = (false, Entries::default(), (0, false));
    }

    pub fn hold(&mut self, id: &DocId, entry: &Entry, seq: Seq) {
        if seq > self.seq {
            self.held.insert(id.clone(), entry.clone(), seq);
        }
    }

    /// Ends a push, whose writes to the targets have been held.
    pub fn on_pushed(&mut self, seq: Seq, settled: bool) {
        self.pushed = (seq, settled);
        self.apply_held();
    }

    /// Whether so much is held that a new start is cheaper.
    pub fn holds_too_much(&self) -> bool {
        self.held.exceed(2)
    }

    /// Takes all the targets as they were at `seq`, from a read that began once the readers up to
    /// `last_reader` had come.
    pub fn on_read(&mut self, seq: Seq, docs: BTreeMap<DocId, Entry>, last_reader: ReaderId) {
        if seq >= self.seq {
            let gone = self.state.map.keys().filter(|id| !docs.contains_key(*id));
            let gone: Vec<_> = gone.map(|id| (id.clone(), Entry::new(id, None))).collect();
            let mut writes = docs;
            writes.extend(gone);
            self.apply(seq, writes);
        } else {
            mark!("pushes overtake a read");
        }
        let older = self.held.map.iter().filter(|(_, (_, at))| *at <= seq).map(|(id, _)| id.clone());
        older.collect::<Vec<_>>().iter().for_each(|id| self.held.remove(id));
        self.is_following = true;
        self.apply_held();
        for id in self.joining.drain(..self.joining.partition_point(|&id| id <= last_reader)) {
            if let Some(reader) = self.readers.get_mut(&id) {
                reader.place = Bookmark::Start;
                reader.waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    fn apply_held(&mut self) {
        let (seq, settled) = self.pushed;
        if self.is_following && (settled || !self.has_derived) && !self.held.map.is_empty() {
            let held = std::mem::take(&mut self.held).map;
            self.apply(seq, held.into_iter().map(|(id, (entry, _))| (id, entry)));
        }
    }

    fn apply(&mut self, seq: Seq, writes: impl IntoIterator<Item = (DocId, Entry)>) {
        self.seq = seq;
        for id in self.goals.keys() {
            self.readers.get_mut(id).and_then(|reader| reader.waker.take()).into_iter().for_each(Waker::wake);
        }
        let mut changed = Vec::new();
        for (id, entry) in writes {
            // By text, because a rollback may give a version out again.
            if self.state.map.get(&id).map_or(entry.version != 0, |(old, ())| old.text != entry.text) {
                changed.push(entry.text.clone());
            }
            if entry.version != 0 || self.targets.binary_search(&Target::Id(id.clone())).is_ok() {
                self.state.insert(id, entry, ());
            } else {
                self.state.remove(&id);
            }
        }
        if self.state.exceed(1) {
            self.end(too_large());
        } else if !changed.is_empty() {
            self.publish(Update { seq, reset: false, docs: changed.into() });
        }
    }

    fn publish(&mut self, update: Update) {
        if self.current.len() == self.readers.len() {
            self.changes.clear();
            self.change_bytes = 0;
        }
        self.change_count += 1;
        self.change_bytes += update.bytes();
        self.changes.push_back(update);
        for id in std::mem::take(&mut self.current) {
            self.readers
                .get_mut(&id)
                .and_then(|reader| reader.waker.take())
                .into_iter()
                .for_each(Waker::wake);
        }
        while self.changes.len() > 1 && self.change_bytes > self.state.memory() {
            self.change_bytes -= self.changes.pop_front().map_or(0, |oldest| oldest.bytes());
        }
    }

    pub fn end(&mut self, error: ApiError) {
        self.error.get_or_insert(error);
        self.stop_following();
        (self.state, self.changes, self.change_bytes) = Default::default();
        self.readers.values_mut().filter_map(|reader| reader.waker.take()).for_each(Waker::wake);
    }

    /// Ids must rise.
    pub fn join(&mut self, id: ReaderId) {
        self.readers.insert(id, Reader { place: Bookmark::Joining, told: 0, waker: None });
        self.joining.push(id);
    }

    pub fn leave(&mut self, id: ReaderId) {
        self.readers.remove(&id);
        self.current.remove(&id);
        self.goals.remove(&id);
    }

    pub fn reach(&mut self, id: ReaderId, seq: Seq) {
        if let Some(reader) = self.readers.get_mut(&id).filter(|reader| reader.told < seq) {
            self.goals.entry(id).or_default().add(reader.told, seq);
            reader.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// The reader's next update. If there is none yet, `waker` is woken when there is.
    pub fn take(&mut self, id: ReaderId, waker: &Waker) -> Result<Option<Update>, ApiError> {
        if let Some(error) = &self.error {
            return Err(error.clone());
        }
        let reader = self.readers.get_mut(&id).expect("a reader takes nothing once it has left");
        let dropped = self.change_count - self.changes.len() as u64;
        let goals = self.goals.get(&id).copied().unwrap_or_default();
        let update = match reader.place {
            Bookmark::After(count)
                if count == self.change_count && goals.want_update(reader.told, self.seq) =>
            {
                Update::unchanged(self.seq)
            }
            place if place == Bookmark::Joining || place == Bookmark::After(self.change_count) => {
                reader.waker = Some(waker.clone());
                return Ok(None);
            }
            Bookmark::After(count) if count >= dropped => {
                reader.place = Bookmark::After(count + 1);
                self.changes[(count - dropped) as usize].clone()
            }
            place => {
                if place != Bookmark::Start {
                    mark!("a slow reader skips to the newest state");
                }
                reader.place = Bookmark::After(self.change_count);
                let docs = self.state.map.values().map(|(entry, ())| entry.text.clone()).collect();
                Update { seq: self.seq, reset: true, docs }
            }
        };
        reader.told = update.seq;
        if reader.place == Bookmark::After(self.change_count) {
            self.current.insert(id);
        }
        if goals.are_met(reader.told) {
            self.goals.remove(&id);
        }
        Ok(Some(update))
    }

    /// The update that the reader took last could not be sent.
    pub fn rewind(&mut self, id: ReaderId) {
        self.current.remove(&id);
        self.readers.entry(id).and_modify(|reader| reader.place = Bookmark::Start);
    }
}

pub fn too_large() -> ApiError {
    let (docs, mib) = (limits::WATCH_DOCS, limits::WATCH_BYTES >> 20);
    let message = format!("a watch holds at most {docs} documents and {mib} MiB; watch a narrower prefix");
    ApiError::new(ErrorCode::LimitExceeded, message)
}
