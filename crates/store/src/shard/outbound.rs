//! Starting programs' HTTP requests, so that a slow host delays only those that go to it.
//!
//! A request that falls due joins the line of its space and host, of which only the keys are in memory. Hosts take
//! turns, and so do the lines of each host.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewell_model::{Millis, Name};

use super::Shard;
use super::agenda::Agenda;
use super::chores::RETRY_AFTER;
use crate::format::rows::RequestKey;
use crate::http::is_worth_repeating;
use crate::rules::{DueRequests, SHORT_BACKOFF};
use crate::{Action, Context, Host, HttpAnswer, HttpResult, HttpSlot, HttpSlots};

const IN_FLIGHT_FOR_A_LINE: usize = 16;
/// Beside their reserves. One host, or one space, gets half of them at most.
const PLACES: usize = 512;
const TURNS_PER_TICK: usize = 64;
/// A request that is put off or given up is written anew, and takes no place.
const WRITTEN_PER_TICK: u64 = 1 << 20;
const FOUND_PER_TURN: usize = 64;

#[derive(Debug)]
pub struct Outbound {
    /// By the monotonic clock: the spaces in which a request may fall due.
    pub agenda: Agenda,
    spaces: BTreeMap<Name, SpaceLines>,
    /// For each host, the spaces whose lines have a request to start. `hosts` has its keys, in the order of their turns.
    ready: BTreeMap<Host, VecDeque<Name>>,
    hosts: VecDeque<Host>,
    places: HttpSlots,
    /// The requests that this leader has put off for long, each with when it may go early, by the monotonic clock.
    dozing: BTreeMap<Name, BTreeMap<Host, BTreeMap<RequestKey, Millis>>>,
    /// No attempt starts before this, since the shard is about to get another leader.
    paused_until: Millis,
    /// The attempts that were under way when the shard split. They count as failed, as after a takeover.
    pub interrupted: Attempts,
}

pub type Attempts = BTreeMap<Name, BTreeSet<RequestKey>>;

#[derive(Debug, Default)]
struct SpaceLines {
    by_host: BTreeMap<Host, HostLine>,
    /// The requests in any of them.
    known: BTreeSet<RequestKey>,
    /// All requests before it are known.
    cursor: RequestKey,
}

#[derive(Debug, Default)]
struct HostLine {
    waiting: VecDeque<RequestKey>,
    in_flight: BTreeMap<RequestKey, HttpSlot>,
    is_ready: bool,
}

impl Default for Outbound {
    fn default() -> Self {
        let (agenda, spaces, ready, hosts, dozing, interrupted) = Default::default();
        Self {
            agenda,
            spaces,
            ready,
            hosts,
            places: HttpSlots::new(PLACES),
            dozing,
            paused_until: 0,
            interrupted,
        }
    }
}

impl Outbound {
    /// A row that is not known may now lie at this key or after it.
    pub fn on_queued(&mut self, space: &Name, key: RequestKey) {
        if let Some(lines) = self.spaces.get_mut(space) {
            lines.cursor = lines.cursor.min(key);
        }
    }

    /// Takes a space's count of requests, before and after an edit.
    pub fn track(&mut self, space: &Name, old: u64, new: u64) {
        if new > old {
            self.agenda.set(space, Some(0));
        } else if new == 0 && old > 0 {
            self.agenda.set(space, None);
            self.dozing.remove(space);
        }
    }

    fn dozing_for(&mut self, space: &Name, host: Host) -> Option<&mut BTreeMap<RequestKey, Millis>> {
        self.dozing.get_mut(space)?.get_mut(&host)
    }

    /// The host has answered one of the space's requests.
    fn wake(&mut self, space: &Name, host: Host, now: Millis) {
        let dozing = self.dozing_for(space, host).into_iter().flatten();
        let rested = dozing.take_while(|(_, from)| **from <= now).map(|(&key, _)| (key, host)).collect();
        self.line_up(space, rested);
    }

    /// One with a request that is due or in flight.
    pub fn any_space(&self) -> Option<&Name> {
        self.spaces.keys().next()
    }

    pub fn attempts(&self) -> Attempts {
        let keys =
            |lines: &SpaceLines| lines.by_host.values().flat_map(|it| it.in_flight.keys().copied()).collect();
        self.spaces.iter().map(|(space, lines)| (space.clone(), keys(lines))).collect()
    }

    pub fn has_any_of(&self, space: &Name) -> bool {
        self.spaces.contains_key(space)
    }

    /// Changes a line, and then gives it a turn or drops it, as it needs.
    fn with_line<T>(
        &mut self,
        space: &Name,
        host: Host,
        change: impl FnOnce(&mut HostLine, &mut BTreeSet<RequestKey>, &mut HttpSlots) -> T,
    ) -> T {
        let lines = self.spaces.entry(space.clone()).or_default();
        let line = lines.by_host.entry(host).or_default();
        let value = change(line, &mut lines.known, &mut self.places);
        if !line.is_ready && !line.waiting.is_empty() && line.in_flight.len() < IN_FLIGHT_FOR_A_LINE {
            line.is_ready = true;
            let spaces = self.ready.entry(host).or_default();
            self.hosts.extend(spaces.is_empty().then_some(host));
            spaces.push_back(space.clone());
        }
        if line.waiting.is_empty() && line.in_flight.is_empty() {
            lines.by_host.remove(&host);
        }
        if lines.by_host.is_empty() {
            self.spaces.remove(space);
        }
        value
    }

    fn line_up(&mut self, space: &Name, requests: Vec<(RequestKey, Host)>) {
        for (key, host) in requests {
            self.dozing_for(space, host).and_then(|dozing| dozing.remove(&key));
            self.with_line(space, host, |line, known, _| {
                line.waiting.extend(known.insert(key).then_some(key));
            });
        }
    }

    /// The first of a host's ready lines that may take a place. Only spaces that hold some are passed over.
    fn first_with_place(&self, host: Host, now: Millis) -> Option<usize> {
        let spaces = self.ready.get(&host).filter(|_| self.places.has_room_for(host, now))?;
        spaces.iter().position(|space| self.places.room(space, host, now) > 0)
    }

    /// Whose turn it is, and the requests that it may start. They stay in their line.
    fn next_turn(&mut self, now: Millis) -> Option<(Name, Host, Vec<RequestKey>)> {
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
        let line = &self.spaces[&space].by_host[&host];
        let room = self.places.room(&space, host, now).min(IN_FLIGHT_FOR_A_LINE - line.in_flight.len());
        Some((space, host, line.waiting.iter().take(room).copied().collect()))
    }
}

impl Shard {
    /// By the monotonic clock.
    pub fn pause_attempts_until(&mut self, until: Millis) {
        self.outbound.paused_until = until;
    }

    pub fn has_attempts_under_way(&self) -> bool {
        self.outbound.spaces.values().flat_map(|it| it.by_host.values()).any(|it| !it.in_flight.is_empty())
    }

    pub(super) fn start_http(&mut self, context: &mut Context<'_>) {
        if context.now.mono < self.outbound.paused_until {
            return;
        }
        for _ in 0..TURNS_PER_TICK {
            let Some(space) = self.outbound.agenda.first_due(context.now.mono) else { break };
            self.line_up_requests(context, &space);
        }
        let led_for = context.now.mono.saturating_sub(self.standing.opened_at());
        let full_at = self.written_bytes + WRITTEN_PER_TICK;
        for _ in 0..TURNS_PER_TICK {
            if self.written_bytes >= full_at {
                break;
            }
            let Some((space, host, keys)) = self.outbound.next_turn(context.now.mono) else { break };
            let interrupted = self.outbound.interrupted.get(&space).cloned().unwrap_or_default();
            let (jobs, moved) = self
                .chore(context, &space, |edit| {
                    edit.requests().start_requests(host, &keys, led_for, &interrupted)
                })
                .unzip();
            self.outbound
                .with_line(&space, host, |_, known, _| keys.iter().for_each(|key| _ = known.remove(key)));
            self.outbound.line_up(&space, moved.unwrap_or_default());
            self.outbound.with_line(&space, host, |line, known, places| {
                line.is_ready = false;
                line.waiting.drain(..keys.len());
                for key in jobs.iter().flatten().map(|job| job.ticket.key) {
                    known.insert(key);
                    let place = places.take(&space, host, context.now.mono).expect("the turn had room");
                    line.in_flight.insert(key, place);
                }
            });
            match jobs {
                Some(jobs) => {
                    // Any that did not start may have been put off.
                    if jobs.len() < keys.len() {
                        self.outbound.agenda.set(&space, Some(context.now.mono));
                    }
                    context.out.held.extend(jobs.into_iter().map(|job| Action::Http(Box::new(job))))
                }
                None => {
                    self.outbound.on_queued(&space, RequestKey::default());
                    self.outbound.agenda.set(&space, Some(context.now.mono + RETRY_AFTER));
                }
            }
        }
    }

    fn line_up_requests(&mut self, context: &mut Context<'_>, space: &Name) {
        let mut lines = self.outbound.spaces.remove(space).unwrap_or_default();
        let due = self.chore(context, space, |edit| {
            edit.requests().find_due_requests(&lines.known, lines.cursor, FOUND_PER_TURN)
        });
        let due = due.unwrap_or(DueRequests {
            requests: Vec::new(),
            cursor: lines.cursor,
            next_in: Some(RETRY_AFTER),
        });
        self.outbound.agenda.set(space, due.next_in.map(|wait| context.now.mono + wait));
        lines.cursor = due.cursor;
        if !lines.known.is_empty() || !due.requests.is_empty() {
            self.outbound.spaces.insert(space.clone(), lines);
        }
        self.outbound.line_up(space, due.requests);
    }

    /// Takes the end of an attempt that this shard, or an earlier leadership of it, has started.
    pub fn on_http(&mut self, context: &mut Context<'_>, answer: HttpAnswer) {
        let Some(answer) = self.waiting.unless_cut(answer) else { return };
        let (space, host, key) = (answer.ticket.space.clone(), answer.ticket.host, answer.ticket.key);
        self.outbound.with_line(&space, host, |line, known, places| {
            if let Some(place) = line.in_flight.remove(&key) {
                known.remove(&key);
                places.give_back(&space, host, place, answer.result(), context.now.mono);
            }
        });
        if self.range.contains(space.space_hash()) {
            if matches!(answer.result, HttpResult::Response { status, .. } if !is_worth_repeating(status)) {
                self.outbound.wake(&space, host, context.now.mono);
            }
            match self.chore(context, &space, |edit| {
                Ok((edit.requests().finish_request(answer)?, edit.gathered.dozing_request))
            }) {
                None => self.outbound.on_queued(&space, key),
                Some((false, _)) => self.outbound.line_up(&space, vec![(key, host)]),
                Some((true, None)) => {}
                Some((true, Some(next))) => {
                    let dozing =
                        self.outbound.dozing.entry(space.clone()).or_default().entry(host).or_default();
                    dozing.insert(next, context.now.mono + SHORT_BACKOFF);
                }
            }
            self.outbound.agenda.set(&space, Some(context.now.mono));
        }
    }
}
