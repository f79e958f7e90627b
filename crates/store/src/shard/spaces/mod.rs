//! The spaces in the leader's memory, and the one way to change them.
//!
//! `editing` runs a rule on a space of `residents`, and passes on all that follows from it. `open_edits` has what is put
//! off until the end of a round.

mod change_records;
mod editing;
mod feeds;
mod first_reads;
mod heirloom;
mod intake;
mod lost_header;
mod open_edits;
mod residents;

use tidewell_model::Name;
use tidewell_model::storage::{HashRange, View};

pub(super) use self::change_records::Recorder;
pub use self::heirloom::Heirloom;
use self::intake::Intake;
pub(super) use self::intake::{Slice, read_slice};
use self::open_edits::OpenEdits;
use self::residents::Residents;
use super::Shard;
use crate::Context;
use crate::format::{Header, Reader, SpacePrefix};
use crate::known_keys::KnownKeys;
use crate::problem::Result;
use crate::rules::{Yield, due};

#[derive(Debug)]
pub(super) struct Spaces {
    intake: Intake,
    residents: Residents,
    known_keys: KnownKeys,
    open: OpenEdits,
    /// It is clear between rules.
    yields: Box<Yield>,
}

impl Spaces {
    pub fn new(unread: Option<HashRange>, cache_bytes: usize) -> Self {
        let (intake, residents) = (Intake { unread, ..Intake::default() }, Residents::new(cache_bytes));
        let (known_keys, open, yields) = Default::default();
        let mut spaces = Self { intake, residents, known_keys, open, yields };
        spaces.set_max_bytes(cache_bytes);
        spaces
    }

    pub fn intake(&self) -> &Intake {
        &self.intake
    }

    pub fn bytes(&self) -> usize {
        self.residents.bytes() + self.known_keys.bytes()
    }

    pub fn has_filters_to_fill(&self) -> bool {
        self.known_keys.has_steps_due()
    }

    /// Filters of keys may take half, and rows get the rest.
    pub fn set_max_bytes(&mut self, bytes: usize) {
        self.known_keys.set_max_bytes(bytes / 2);
        self.residents.set_max_bytes(bytes.saturating_sub(self.known_keys.bytes()));
    }

    /// Only if it is in memory.
    pub fn get(&self, space: &Name) -> Option<(&Header, &SpacePrefix)> {
        self.residents.get(space).map(|resident| (&resident.header, &resident.prefix))
    }

    /// For a look that needs no edit.
    pub fn read<T>(
        &mut self,
        view: &dyn View,
        space: &Name,
        look: impl FnOnce(&Header, Reader<'_>) -> T,
    ) -> Result<T> {
        let place = self.residents.place_of(view, space)?;
        let resident = &self.residents[place];
        let value = look(&resident.header, Reader { view, space, prefix: &resident.prefix });
        self.residents.evict();
        Ok(value)
    }

    pub fn check_invariants(&self, view: &dyn View) {
        assert!(self.open.edits.is_empty(), "no edit outlasts its round");
        self.residents.check_invariants(view);
        self.known_keys.check_invariants();
    }
}

impl Shard {
    pub(super) fn header(&mut self, context: &Context<'_>, space: &Name) -> Result<Header> {
        self.spaces.read(context.txn, space, |header, _| header.clone())
    }

    pub(super) fn tend_known_keys(&mut self, context: &mut Context<'_>) {
        let (age, retention) = (self.age(context.now), self.config.retention);
        let has_time = !context.admission.is_over_its_level();
        let result = self
            .spaces
            .known_keys
            .tick(context.txn, (context.now, has_time), |period| due(period, retention) <= age);
        context.out.read_errors.extend(result.err());
    }
}
