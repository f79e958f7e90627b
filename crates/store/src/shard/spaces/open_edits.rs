//! What a space's edit puts off while it stays open: from the arrival of events until the lane has done what it can for them.
//!
//! An event that finishes meanwhile never gets a row or a waiter, and the header's hot row is written once. Each rule
//! within the edit still succeeds or fails alone, so a refused wave undoes no acceptance. The pending writes lack those rows
//! until then, so all edits are closed before the log is cut, a layer is sealed, or anything but these rules reads them.

use smallvec::SmallVec;
use tidewell_model::event::EventStatus;
use tidewell_model::request::Response;
use tidewell_model::storage::Table;
use tidewell_model::{Millis, Name, Seq, mark};

use super::Spaces;
use super::residents::Place;
use crate::context::Asker;
use crate::format::rows::EVENTS;
use crate::format::{Header, encode_into};
use crate::rules::Unwritten;
use crate::shard::Shard;
use crate::shard::leases::Since;
use crate::{Action, Context};

/// The edits are closed once they have written this much, which the log takes in one piece.
const OPEN_BYTES: usize = 256 << 10;
/// What a rule counts for beside its rows: about a header.
const RULE_BYTES: usize = 128;
const USUAL_EDITS: usize = 128;

#[derive(Debug)]
pub struct OpenEdit {
    space: Name,
    place: Place,
    /// Since the edit was opened.
    pub since: Since,
    pub has_changed: bool,
    pub unwritten: Unwritten,
    /// Who waits for which of those events, and until when, in seq order.
    askers: SmallVec<[(Seq, Asker, Millis); 1]>,
}

impl OpenEdit {
    /// False unless it is the first to wait for the newest event.
    pub fn wait(&mut self, seq: Seq, asker: Asker, deadline: Millis) -> bool {
        let is_newest = self.unwritten.0.last().is_some_and(|event| event.seq == seq);
        let may_wait = is_newest && self.askers.last().is_none_or(|(last, ..)| *last < seq);
        self.askers.extend(may_wait.then_some((seq, asker, deadline)));
        may_wait
    }

    fn asker_of(&self, seq: Seq) -> Option<(Seq, Asker, Millis)> {
        self.askers.binary_search_by_key(&seq, |(seq, ..)| *seq).ok().map(|at| self.askers[at])
    }

    /// Before the event is taken from `unwritten`.
    pub fn finish(&self, status: EventStatus) -> Option<Action> {
        self.unwritten.get(status.seq)?;
        mark!("an event finishes within the edit that accepted it");
        self.asker_of(status.seq).map(|(_, asker, _)| asker.reply(Ok(Response::Event(status))))
    }
}

#[derive(Debug, Default)]
pub struct OpenEdits {
    pub edits: Vec<OpenEdit>,
    /// The one that the last rule has shared.
    last: usize,
    bytes: usize,
    /// See [`Shard::in_one_entry`].
    pub are_tied: bool,
    /// It keeps its memory.
    row: Vec<u8>,
}

impl OpenEdits {
    /// For each rule that has succeeded. `at` is where the space's resident notes which edit is its own.
    pub fn note(
        &mut self,
        at: &mut Option<usize>,
        (space, place): (&Name, Place),
        before: &Header,
        bytes: usize,
    ) -> &mut OpenEdit {
        self.bytes += RULE_BYTES + bytes;
        self.last = *at.get_or_insert_with(|| {
            let (has_changed, unwritten, askers) = Default::default();
            let (space, since) = (space.clone(), Since::header(before));
            self.edits.push(OpenEdit { space, place, since, has_changed, unwritten, askers });
            self.edits.len() - 1
        });
        &mut self.edits[self.last]
    }

    pub fn are_too_large(&self) -> bool {
        self.bytes >= OPEN_BYTES
    }
}

impl Spaces {
    /// Just after a rule on the space. False unless the event is in its open edit, which then answers.
    pub fn wait_within_edit(&mut self, space: &Name, seq: Seq, asker: Asker, deadline: Millis) -> bool {
        let edit = self.open.edits.get_mut(self.open.last);
        edit.is_some_and(|edit| edit.space == *space && edit.wait(seq, asker, deadline))
    }
}

impl Shard {
    pub fn has_open_edits(&self) -> bool {
        !self.spaces.open.edits.is_empty()
    }

    /// Must follow [`Self::handle`] and [`Self::tick`] before what they have written is read or committed.
    pub fn close_edits(&mut self, context: &mut Context<'_>) {
        if !self.has_open_edits() {
            return;
        }
        let OpenEdits { edits, bytes, row, .. } = &mut self.spaces.open;
        let mut cached = 0;
        for open in edits.iter_mut() {
            let (space, resident) = (&open.space, &mut self.spaces.residents[open.place]);
            resident.open = None;
            if open.has_changed {
                row.clear();
                encode_into(row, &resident.header.hot);
                context.txn.put(Table::Spaces, resident.prefix.bytes(), row);
            }
            for event in std::mem::take(&mut open.unwritten.0) {
                row.clear();
                resident.prefix.write_key(EVENTS.tag, &event.seq, row);
                let key_end = row.len();
                encode_into(row, &event);
                context.txn.insert(EVENTS.table, &row[..key_end], &row[key_end..]);
                if let Some((seq, asker, deadline)) = open.asker_of(event.seq) {
                    let status =
                        EventStatus { id: event.id.clone(), seq, finished: None, cause: Default::default() };
                    self.waiters.add(space, asker, status, deadline);
                }
                cached += resident.cache.keep_event(event, self.config.cache_bytes / 2);
            }
            self.leases.turn_to(space, &mut resident.watch);
            self.leases.track(space, &open.since, &resident.header, context.now.mono);
        }
        *bytes = 0;
        edits.clear();
        edits.shrink_to(USUAL_EDITS);
        row.clear();
        row.shrink_to(OPEN_BYTES / 16);
        self.spaces.residents.resize(0, cached);
    }
}
