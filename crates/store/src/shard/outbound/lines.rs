//! The requests that are due, so that a slow host delays only those that go to it.
//!
//! Each joins the line of its space and host. Hosts take turns, and so do the lines of each host.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::{Millis, Name};

use crate::format::rows::RequestKey;
use crate::{Due, Host, HttpResult, HttpSlot, HttpSlots};

/// For the requests that are not [wide](Due::is_wide).
const IN_FLIGHT_FOR_A_LINE: usize = 16;
/// Beside their reserves. One host, or one space, gets half of them at most.
const PLACES: usize = 512;

pub type Turn = Vec<(RequestKey, HttpSlot)>;
/// A rank in a line.
pub type Ticket = u64;

#[derive(Debug)]
pub struct Lines {
    lines: BTreeMap<(Name, Host), Line>,
    /// For each host, the spaces whose lines have a request to start. `hosts` has its keys, in the order of their turns.
    ready: BTreeMap<Host, VecDeque<Name>>,
    hosts: VecDeque<Host>,
    places: HttpSlots,
    last_ticket: Ticket,
}

#[derive(Debug, Default)]
struct Line {
    narrow: BTreeMap<Ticket, RequestKey>,
    wide: BTreeMap<Ticket, RequestKey>,
    narrow_in_flight: usize,
    is_ready: bool,
}

impl Line {
    fn queue_of(&mut self, due: &Due) -> &mut BTreeMap<Ticket, RequestKey> {
        if due.is_wide() { &mut self.wide } else { &mut self.narrow }
    }

    fn narrow_that_may_start(&self) -> usize {
        self.narrow.len().min(IN_FLIGHT_FOR_A_LINE - self.narrow_in_flight)
    }
}

impl Default for Lines {
    fn default() -> Self {
        let (lines, ready, hosts) = Default::default();
        Self { lines, ready, hosts, places: HttpSlots::new(PLACES), last_ticket: 0 }
    }
}

impl Lines {
    /// Changes a line, and then gives it a turn or drops it, as it needs.
    fn change<T>(&mut self, space: &Name, host: Host, change: impl FnOnce(&mut Line) -> T) -> T {
        let id = (space.clone(), host);
        let line = self.lines.entry(id.clone()).or_default();
        let value = change(line);
        if !line.is_ready && line.narrow_that_may_start() + line.wide.len() > 0 {
            line.is_ready = true;
            let spaces = self.ready.entry(host).or_default();
            self.hosts.extend(spaces.is_empty().then_some(host));
            spaces.push_back(space.clone());
        }
        if !line.is_ready && line.narrow.is_empty() && line.wide.is_empty() && line.narrow_in_flight == 0 {
            self.lines.remove(&id);
        }
        value
    }

    /// The rank behind all others.
    pub fn ticket(&mut self) -> Ticket {
        self.last_ticket += 1;
        self.last_ticket
    }

    pub fn join(&mut self, space: &Name, due: &Due, ticket: Ticket) {
        self.change(space, due.host, |line| line.queue_of(due).insert(ticket, due.key));
    }

    pub fn leave(&mut self, space: &Name, due: &Due, ticket: Ticket) {
        self.change(space, due.host, |line| line.queue_of(due).remove(&ticket));
    }

    pub fn waiting(&self) -> impl Iterator<Item = (&Name, RequestKey)> {
        self.lines.iter().flat_map(|((space, _), line)| {
            line.narrow.values().chain(line.wide.values()).map(move |key| (space, *key))
        })
    }

    /// One with a request that waits for nothing but a place.
    pub fn any_space(&self) -> Option<&Name> {
        self.lines.keys().next().map(|(space, _)| space)
    }

    pub fn is_quick(&self, host: Host, now: Millis) -> bool {
        self.places.is_quick(host, now)
    }

    /// The first of a host's ready lines that may take a place. Only spaces that hold some are passed over.
    fn first_with_place(&self, host: Host, now: Millis) -> Option<usize> {
        let spaces = self.ready.get(&host).filter(|_| self.places.has_room_for(host, now))?;
        spaces.iter().position(|space| self.places.room(space, host, now) > 0)
    }

    /// Whose turn it is, and the requests that it may start, if any are left. Each has a place, until it is [given back](Self::give_back).
    pub fn next_turn(&mut self, now: Millis) -> Option<(Name, Host, Turn)> {
        let mut hosts = self.hosts.iter().take(PLACES).enumerate();
        let found = hosts.find_map(|(index, &host)| Some((index, self.first_with_place(host, now)?)));
        // The next look goes on where this one ended.
        self.hosts.rotate_left(found.map_or(self.hosts.len().min(PLACES), |(index, _)| index));
        let (_, line) = found?;
        let host = self.hosts.pop_front()?;
        let spaces = self.ready.get_mut(&host).expect("a host with a turn has ready lines");
        let space = spaces.remove(line)?;
        if spaces.is_empty() {
            self.ready.remove(&host);
        } else {
            self.hosts.push_back(host);
        }
        let room = self.places.room(&space, host, now).min(IN_FLIGHT_FOR_A_LINE);
        let taken = self.change(&space, host, |line| {
            let narrow = line.narrow_that_may_start().min(room);
            let wide = line.wide.len().min(room - narrow);
            (line.is_ready, line.narrow_in_flight) = (false, line.narrow_in_flight + narrow);
            let narrow = std::iter::from_fn(|| line.narrow.pop_first()).take(narrow);
            Vec::from_iter(narrow.chain(std::iter::from_fn(|| line.wide.pop_first()).take(wide)))
        });
        let placed = |(_, key)| (key, self.places.take(&space, host, now).expect("the turn had room"));
        let taken = taken.into_iter().map(placed).collect();
        Some((space, host, taken))
    }

    pub fn leave_host(&mut self, host: Host, place: &mut HttpSlot, result: &HttpResult, now: Millis) {
        self.places.leave_host(host, place, result, now);
    }

    pub fn give_back(&mut self, space: &Name, due: &Due, place: HttpSlot, result: &HttpResult, now: Millis) {
        self.places.give_back(space, due.host, place, result, now);
        self.change(space, due.host, |line| line.narrow_in_flight -= usize::from(!due.is_wide()));
    }
}
