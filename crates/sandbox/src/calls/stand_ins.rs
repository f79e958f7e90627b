//! What packages get in place of an event's time and random numbers.
//!
//! Many ask for them and let neither show: lodash times its own calls, luxon guesses an offset from today's,
//! and yjs names each copy of a document. So a package that reads the clock while it loads gets a fixed time,
//! and its module keeps its snapshot. Where there is no event it gets stand-ins for both, and the run is repeated
//! with others to see that they made no difference. Random numbers are never fixed in a handler, for a package
//! may seed its ids with them.

use tidewell_model::event::Event;

use super::{Refusal, Run, Task};
use crate::authors::{Author, Authors};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum StandIn {
    #[default]
    Early,
    Late,
}

impl StandIn {
    /// One is before the present and one after it. They differ in every field, and share a season.
    pub fn time_ms(self) -> u64 {
        match self {
            // 2021-01-04T00:00Z
            Self::Early => 1_609_718_400_000,
            // 2222-02-23T13:37:42.123Z
            Self::Late => 7_956_970_662_123,
        }
    }
}

#[derive(Default)]
pub struct StandIns {
    pub given: StandIn,
    /// The first feature for which one was given.
    pub used_for: Option<&'static str>,
    /// Who makes the call that the guest is about to repeat.
    caller: Option<Caller>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Caller {
    User,
    /// On the user's behalf.
    Package,
    /// With none of the user's code between it and its import.
    LoadingPackage,
}

pub enum Basis<'a> {
    Event(&'a Event),
    StandIn(StandIn),
}

impl Run {
    /// `lines` are those of the guest's frames, innermost first, as little-endian `u32`.
    pub(super) fn note_caller(&mut self, lines: &[u8]) {
        let authors = Authors::of(&self.job.code.javascript);
        let mut frames = lines.as_chunks().0.iter().map(|line| {
            authors.as_ref().map_or(Author::User, |authors| authors.of_line(u32::from_le_bytes(*line)))
        });
        self.stand_ins.caller = Some(if frames.next() != Some(Author::Package) {
            Caller::User
        } else if self.heap_end.is_none() && frames.find(|&it| it != Author::Package) != Some(Author::User) {
            Caller::LoadingPackage
        } else {
            Caller::Package
        });
    }

    fn caller(&mut self) -> Result<Caller, Refusal> {
        if Authors::of(&self.job.code.javascript).is_none() {
            return Ok(Caller::User);
        }
        self.stand_ins.caller.take().ok_or(Refusal::WantsCaller)
    }

    pub(super) fn time_ms(&mut self) -> Result<u64, Refusal> {
        let is_loading = self.heap_end.is_none();
        let caller = if is_loading { Some(self.caller()?) } else { None };
        if caller == Some(Caller::LoadingPackage) {
            return Ok(StandIn::Early.time_ms());
        }
        self.stand_ins.caller = caller.or(self.stand_ins.caller);
        Ok(match self.basis("the current time")? {
            Basis::Event(event) => event.accepted_at,
            Basis::StandIn(stand_in) => stand_in.time_ms(),
        })
    }

    /// What the time or a random number is to follow from.
    pub(super) fn basis(&mut self, feature: &'static str) -> Result<Basis<'_>, Refusal> {
        self.is_untouched = false;
        let is_stood_in = match self.job.task {
            Task::Handle(_) => false,
            // A module may use its event as it is evaluated, and a deploy has none.
            Task::Describe => true,
            _ => {
                let is_package = self.caller()? != Caller::User;
                self.stand_ins.used_for = self.stand_ins.used_for.or(is_package.then_some(feature));
                is_package
            }
        };
        self.stand_ins.caller = None;
        if is_stood_in {
            Ok(Basis::StandIn(self.stand_ins.given))
        } else {
            self.job.event(feature).map(Basis::Event)
        }
    }
}
