//! The rows of one space that its leader keeps decoded, so that a post or a wave reads no engine.
//! All of it is a copy of stored state, and may be dropped between any two requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::event::Event;
use tidewell_model::outbox::Mark;
use tidewell_model::trail::{self, Needed};
use tidewell_model::{HashMap, Millis, Name, Seq, UnixMs};

use super::direct::changes::Changes;
use super::direct::declarations::Declarations;
use super::direct::followed_inputs::FollowedInputs;
use super::direct::merges::Lags;
use super::direct::triggers::Triggers;
use super::effects::own_sends::OwnSends;
use super::events::backlog::Tallies;
use super::events::periods::CachedPeriods;
use super::events::queue::event_weight;
use super::partners::Partners;
use super::room::Books;
use crate::format::rows::{Installed, OutboxEnds, Size};

const PROGRAM_BYTES: usize = 416;
const CONFINEMENT_BYTES: usize = 64;

/// A program's row, and beside it all that most events need of that. So they touch none of its dozen lines of memory.
#[derive(Debug)]
struct CachedProgram {
    row: Arc<Installed>,
    /// The last of its streams that an event was found to be for.
    stream: Option<Name>,
    accepts_all_senders: bool,
}

/// Every event fetches all of it, so what few need is boxed.
#[derive(Debug, Default)]
pub struct Cache {
    /// Some of the events that have rows.
    events: BTreeMap<Seq, Arc<Event>>,
    programs: HashMap<Name, CachedProgram>,
    /// Whether they are confined, for programs whose rows have had no room. One commit may fire thousands.
    confinements: BTreeMap<Name, bool>,
    /// The size of those three.
    row_bytes: usize,
    pub(super) marks: Partners<Mark>,
    pub(super) outbox_ends: Partners<OutboxEnds>,
    pub(super) own_sends: OwnSends,
    pub(super) tallies: Tallies,
    /// It is known that no removed program has timers left.
    pub(super) has_no_orphans: bool,
    pub(super) has_discarded_timers: Option<bool>,
    pub(super) has_late_cancels: Option<bool>,
    pub(super) has_removed_programs: Option<bool>,
    /// All unconsumed changes, once they have been needed.
    pub(super) changes: Option<Box<Changes>>,
    pub(super) triggers: Option<Box<Triggers>>,
    pub(super) followed_inputs: Option<Box<FollowedInputs>>,
    pub(super) lags: Lags,
    pub(super) declarations: Option<Declarations>,
    pub(super) periods: CachedPeriods,
    pub(super) size: Option<Size>,
    pub(super) books: Option<Box<Books>>,
    /// What confined programs have added since the last count, while the space may have had no room for it.
    pub(super) risked_bytes: u64,
    pub(super) vacated_at: Option<UnixMs>,
    /// By the monotonic clock: since when its deletion could have ended.
    pub(super) drained_at: Option<Millis>,
}

pub(super) fn program_weight(row: &Installed) -> usize {
    PROGRAM_BYTES + row.annotation.len() + row.program.heap_bytes()
}

impl Cache {
    pub fn bytes(&self) -> usize {
        self.row_bytes
            + self.tallies.bytes()
            + self.marks.bytes()
            + self.outbox_ends.bytes()
            + self.changes.as_deref().map_or(0, Changes::bytes)
            + self.triggers.as_deref().map_or(0, Triggers::bytes)
            + self.followed_inputs.as_ref().map_or(0, |inputs| inputs.bytes)
    }

    /// Gives up what grows without end in a space that stays in use.
    pub fn shed(&mut self) {
        self.marks.shed();
        self.outbox_ends.shed();
    }

    /// Returns the bytes that this has added.
    pub fn keep_event(&mut self, event: Arc<Event>, limit: usize) -> usize {
        if self.row_bytes >= limit {
            return 0;
        }
        let weight = event_weight(&event);
        self.row_bytes += weight;
        self.events.insert(event.seq, event);
        weight
    }

    pub(super) fn event(&self, seq: Seq) -> Option<&Arc<Event>> {
        self.events.get(&seq)
    }

    pub(super) fn take_event(&mut self, seq: Seq) -> Option<Arc<Event>> {
        let event = self.events.remove(&seq)?;
        self.row_bytes -= event_weight(&event);
        Some(event)
    }

    /// The oldest pending event's seq, if all `pending` of them are here.
    pub(super) fn first_event(&self, pending: u64) -> Option<Seq> {
        self.events.keys().next().copied().filter(|_| self.events.len() as u64 == pending)
    }

    fn cached_program(&self, name: &Name) -> Option<&CachedProgram> {
        trail::follow_program(name);
        Needed::ByProgram.get(&self.programs, name)
    }

    /// True only if the program has the stream.
    pub(super) fn knows_stream(&self, program: &Name, stream: &Name) -> bool {
        self.cached_program(program).is_some_and(|it| it.stream.as_ref() == Some(stream))
    }

    /// True only if it also takes effects from everyone.
    pub(super) fn knows_open_stream(&self, program: &Name, stream: &Name) -> bool {
        self.cached_program(program)
            .is_some_and(|it| it.accepts_all_senders && it.stream.as_ref() == Some(stream))
    }

    /// The program has it.
    pub(super) fn note_stream(&mut self, program: &Name, stream: &Name) {
        self.programs.get_mut(program).into_iter().for_each(|it| it.stream = Some(stream.clone()));
    }

    pub(super) fn program(&self, name: &Name) -> Option<Arc<Installed>> {
        let row = &self.cached_program(name)?.row;
        Needed::ByProgram.note_shared(&**row);
        Needed::ByProgram.note(&*row.program.manifest.streams);
        Needed::ByProgram.note(&*row.program.accept_from);
        Some(row.clone())
    }

    pub(super) fn is_confined(&self, name: &Name) -> Option<bool> {
        self.confinements.get(name).copied()
    }

    pub(super) fn set_program(&mut self, name: &Name, row: Option<Arc<Installed>>, limit: usize) {
        self.row_bytes -= self.confinements.remove(name).map_or(0, |_| CONFINEMENT_BYTES);
        if let Some(old) = self.programs.remove(name) {
            self.row_bytes -= program_weight(&old.row);
        }
        let Some(row) = row else { return };
        if self.row_bytes >= limit {
            self.row_bytes += CONFINEMENT_BYTES;
            self.confinements.insert(name.clone(), row.program.bounds.can.is_some());
        } else {
            self.row_bytes += program_weight(&row);
            let accepts_all_senders = row.program.accept_from.iter().any(|entry| entry == "*");
            self.programs.insert(name.clone(), CachedProgram { row, stream: None, accepts_all_senders });
        }
    }
}
