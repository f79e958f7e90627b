//! Spaces whose events have one origin, such as a broadcast or a tick that they share, are a *crowd*. Only a few of them
//! are in the rota at a time, so a crowd of any size delays other spaces as those few do.
//!
//! Of the others, those that have begun take turns with those that have not. The newest of these takes turns with the oldest,
//! since all timers are one crowd, and one that is due now has no part in a backlog from before.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::{HashMap, Millis};

use super::{Appetite, Demand};
use crate::ids::SpaceId;

const PLACES: u32 = 8;
/// Long runs keep their places. So one more space gets in after this long for each that is in, if none has meanwhile.
const PATIENCE_PER_PLACE: Millis = 12;

/// The first event of a chain, or the clock. Two that get the same number only share their turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin(u64);

impl Origin {
    pub(super) const CLOCK: Self = Self(0);
    #[cfg(test)]
    pub(super) const OTHER: Self = Self(1);

    /// `None` if it comes straight from a client.
    pub fn of(event: &Event) -> Option<Self> {
        if event.hops.after_a_delay || matches!(event.source, Source::Schedule | Source::Timers) {
            return Some(Self::CLOCK);
        }
        event.cause.parent()?;
        Some(Self(match event.cause.root(&event.id) {
            EventId::Local { space, seq, .. } => space.space_hash() ^ seq,
            EventId::Effect { target, place, .. } => target.space_hash() ^ place.number,
        }))
    }
}

/// Whether the space has begun, and a rising number.
type Ticket = (bool, u64);

#[derive(Default)]
struct Crowd {
    in_rota: u32,
    waiting: BTreeMap<Ticket, (SpaceId, Demand)>,
    /// Of its spaces' stints. Those that have yet to run are taken to be like them.
    appetite: Appetite,
    turns: u8,
    moved_at: Millis,
}

impl Crowd {
    fn take_next(&mut self, now: Millis) -> Option<(SpaceId, Demand)> {
        self.turns = self.turns.wrapping_add(1);
        let mut fresh = self.waiting.range(..(true, 0));
        let next = match self.turns % 4 {
            0 => fresh.next(),
            2 => fresh.next_back(),
            _ => self.waiting.range((true, 0)..).next(),
        };
        let ticket = *next.or(self.waiting.first_key_value())?.0;
        let (space, demand) = self.waiting.remove(&ticket)?;
        (self.in_rota, self.moved_at) = (self.in_rota + 1, now);
        Some((space, Demand { appetite: Appetite(demand.appetite.0.max(self.appetite.0)), ..demand }))
    }
}

#[derive(Default)]
pub(super) struct Crowds {
    all: HashMap<Origin, Crowd>,
    tickets: BTreeMap<SpaceId, (Origin, Ticket)>,
    last_ticket: u64,
}

impl Crowds {
    pub fn has_place_for(&self, origin: Option<Origin>) -> bool {
        origin.and_then(|it| self.all.get(&it)).is_none_or(|it| it.in_rota < PLACES && it.waiting.is_empty())
    }

    pub fn has(&self, space: SpaceId) -> bool {
        self.tickets.contains_key(&space)
    }

    /// False if the space is to wait.
    pub fn enter(&mut self, space: SpaceId, demand: Demand, has_begun: bool, now: Millis) -> bool {
        let Some(origin) = demand.origin else { return true };
        let may_enter = demand.is_midway || self.has_place_for(demand.origin);
        let crowd = self.all.entry(origin).or_insert_with(|| Crowd { moved_at: now, ..Crowd::default() });
        if may_enter {
            crowd.in_rota += 1;
        } else {
            self.last_ticket += 1;
            crowd.waiting.insert((has_begun, self.last_ticket), (space, demand));
            self.tickets.insert(space, (origin, (has_begun, self.last_ticket)));
        }
        may_enter
    }

    /// Takes a space out if it waits in another crowd than that of this origin.
    pub fn leave_unless(&mut self, space: SpaceId, origin: Option<Origin>) -> bool {
        let Some(&(old, ticket)) = self.tickets.get(&space).filter(|(old, _)| Some(*old) != origin) else {
            return false;
        };
        self.all.get_mut(&old).expect("a ticket has its crowd").waiting.remove(&ticket);
        self.tickets.remove(&space);
        self.forget_if_gone(old);
        true
    }

    fn forget_if_gone(&mut self, origin: Origin) {
        if self.all.get(&origin).is_some_and(|it| it.in_rota == 0 && it.waiting.is_empty()) {
            self.all.remove(&origin);
        }
    }

    /// One of its spaces has had a stint, and has entered again if it is to.
    pub fn after_stint(&mut self, origin: Origin, runs_took: Duration) {
        let crowd = self.all.get_mut(&origin).expect("it has had a space in the rota");
        crowd.in_rota -= 1;
        crowd.appetite.record(runs_took);
        self.forget_if_gone(origin);
    }

    /// The next space that enters the rota, if its crowd has a place or has waited too long for one.
    pub fn next_of(&mut self, origin: Origin, now: Millis) -> Option<(SpaceId, Demand)> {
        let crowd = self.all.get_mut(&origin)?;
        let is_overdue = now >= crowd.moved_at + PATIENCE_PER_PLACE * Millis::from(crowd.in_rota);
        let (space, demand) = (crowd.in_rota < PLACES || is_overdue).then(|| crowd.take_next(now))??;
        self.tickets.remove(&space);
        Some((space, demand))
    }

    pub fn has_any_waiting(&self) -> bool {
        !self.tickets.is_empty()
    }

    pub fn has_quick_timers(&self) -> bool {
        let timers = self.all.get(&Origin::CLOCK).filter(|it| !it.waiting.is_empty());
        timers.is_some_and(|it| Demand { appetite: it.appetite, ..Demand::default() }.is_quick())
    }
}
