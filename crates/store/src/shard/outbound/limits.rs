//! The limits that programs give their requests. A request that is due waits here until its limit leaves room.
//!
//! It counts against `atOnce` from then until its attempt has ended, and against the rate until a window after the attempt
//! has left the machine. So no delay in between, such as a slow commit or connection, makes attempts leave any faster.
//!
//! Nothing of this is stored. A new leader takes each limit for used up when it begins.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewell_model::outbox::{Limit, Rate};
use tidewell_model::{Millis, Name, Seq, UnixMs, mark};

use crate::format::rows::RequestKey;
use crate::{Due, LimitName};

/// By so long after a new leader has begun, the former has noticed, and broken its attempts off. It steps down 1.8 s after
/// it last heard from a quorum.
const FORMER_LEADER_STOPS: Millis = 2_000;
/// An attempt counts as leaving this much later, since its way to the server may take longer than a later one's.
const JITTER: Millis = 25;
/// Attempts are spread evenly, but for those that a late look finds overdue by up to this.
const CATCH_UP_MICROS: u64 = 50_000;

type Id = (Name, LimitName);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClosedTo {
    All,
    ThoseWithReply,
}

#[derive(Debug)]
pub struct Limits {
    /// When this leader began. `None` if the time is a test's, where there is no other leader.
    took_over_at: Option<Millis>,
    gates: BTreeMap<Id, Gate>,
    /// When each may let a request through, or be forgotten.
    looks: BTreeSet<(Millis, Id)>,
    /// The looks that are left out until [`Self::next_through`] has given all that it can.
    stalled: Vec<(Millis, Id)>,
}

/// Whether it has a reply, and then its age.
type Rank = (bool, Seq, UnixMs);

#[derive(Debug, Default)]
struct Gate {
    /// The oldest comes first, so a retry does not wait behind later requests.
    waiting: BTreeMap<Rank, Limit>,
    /// Those that have been let through, and those of them that have yet to leave.
    passed: u32,
    unsent: BTreeSet<RequestKey>,
    left_at: VecDeque<Millis>,
    longest_window: Millis,
    next_micros: u64,
    closed_until: Millis,
    /// Until then, those without a reply go ahead of the others.
    replies_wait_until: Option<Millis>,
    look_at: Option<Millis>,
}

fn rank(due: &Due) -> Rank {
    (due.has_reply, due.key.1, due.key.0)
}

fn spacing_micros(limit: &Limit) -> u64 {
    limit.rate.map_or(0, |Rate { count, window }| window * 1_000 / u64::from(count))
}

impl Gate {
    fn first(&self) -> Option<(&Rank, &Limit)> {
        let replies = (true, 0, 0);
        let with_reply = self.waiting.range(replies..).next().filter(|_| self.replies_wait_until.is_none());
        let without = self.waiting.range(..replies).next();
        without.into_iter().chain(with_reply).min_by_key(|((_, seq, due), _)| (seq, due))
    }

    /// When the first that waits may pass. `None` if that takes news of an attempt.
    fn opens_at(&self, took_over_at: Option<Millis>) -> Option<Millis> {
        let (_, limit) = self.first()?;
        if limit.at_once.is_some_and(|most| self.passed >= most) {
            return None;
        }
        let window = limit.rate.map_or(0, |rate| rate.window);
        let inherited = took_over_at.map_or(0, |at| at + FORMER_LEADER_STOPS + window).max(self.closed_until);
        let Some(rate) = limit.rate else { return Some(inherited) };
        let others = (rate.count as usize).checked_sub(self.unsent.len() + 1)?;
        let freed = self.left_at.iter().nth_back(others).map_or(0, |at| at + window);
        Some(inherited.max(freed).max(self.next_micros.div_ceil(1_000)))
    }

    fn forgotten_at(&self) -> Option<Millis> {
        let is_idle = self.waiting.is_empty() && self.passed == 0;
        is_idle.then(|| self.left_at.back().map_or(0, |at| at + self.longest_window))
    }

    fn let_through(&mut self, now: Millis) -> Option<RequestKey> {
        let first = *self.first()?.0;
        let ((_, seq, due), limit) = self.waiting.remove_entry(&first)?;
        self.passed += 1;
        self.unsent.insert((due, seq));
        self.longest_window = self.longest_window.max(limit.rate.map_or(0, |rate| rate.window));
        let overdue_from =
            (now * 1_000).saturating_sub(if self.next_micros > 0 { CATCH_UP_MICROS } else { 0 });
        self.next_micros = self.next_micros.max(overdue_from) + spacing_micros(&limit);
        Some((due, seq))
    }

    fn note_leaving(&mut self, key: RequestKey, now: Millis, jitter: Millis) {
        if self.unsent.remove(&key) {
            while self.left_at.pop_front_if(|at| *at + self.longest_window <= now).is_some() {}
            self.left_at.push_back(now + jitter);
        }
    }
}

impl Limits {
    pub fn new(took_over_at: Option<Millis>) -> Self {
        Self { took_over_at, gates: BTreeMap::new(), looks: BTreeSet::new(), stalled: Vec::new() }
    }

    fn change<T>(&mut self, id: Id, change: impl FnOnce(&mut Gate) -> T) -> T {
        let gate = self.gates.entry(id.clone()).or_default();
        let value = change(gate);
        let look_at = gate.opens_at(self.took_over_at).or(gate.forgotten_at());
        let look_at = look_at.into_iter().chain(gate.replies_wait_until).min();
        if let before = std::mem::replace(&mut gate.look_at, look_at)
            && before != look_at
        {
            before.inspect(|&at| _ = self.looks.remove(&(at, id.clone())));
            self.looks.extend(look_at.map(|at| (at, id)));
        }
        value
    }

    /// Does nothing for a request without a limit.
    fn change_gate_of<T>(
        &mut self,
        space: &Name,
        due: &Due,
        change: impl FnOnce(&mut Gate) -> T,
    ) -> Option<T> {
        Some(self.change((space.clone(), due.limit.as_deref()?.0.clone()), change))
    }

    pub fn hold(&mut self, space: &Name, due: &Due) {
        if let Some((name, limit)) = due.limit.as_deref() {
            self.change((space.clone(), name.clone()), |gate| gate.waiting.insert(rank(due), limit.clone()));
        }
    }

    /// To be called until it gives `None`. Each must be [released](Self::release).
    ///
    /// `is_overtaking` says of a limit's first request, and whether that has a reply, if an older one is still on the disk.
    pub fn next_through(
        &mut self,
        now: Millis,
        is_overtaking: impl Fn(&Id, bool, RequestKey) -> bool,
    ) -> Option<(Name, RequestKey)> {
        while let Some((at, id)) = self.looks.first().filter(|(at, _)| *at <= now).cloned() {
            let gate = &self.gates[&id];
            if gate.replies_wait_until.is_some_and(|until| until <= now) {
                self.change(id, |gate| gate.replies_wait_until = None);
                continue;
            }
            match gate.first() {
                Some((&(has_reply, seq, due), _)) if is_overtaking(&id, has_reply, (due, seq)) => {
                    self.stalled.extend(self.looks.pop_first());
                }
                Some(_) => {
                    mark!("a request passes its limit");
                    let (space, key) = (id.0.clone(), self.change(id, |gate| gate.let_through(now)));
                    return Some((space, key.expect("it has a first")));
                }
                None => {
                    self.gates.remove(&id);
                    self.looks.remove(&(at, id));
                }
            }
        }
        self.looks.extend(self.stalled.drain(..));
        None
    }

    /// A test's time has none.
    fn jitter(&self) -> Millis {
        self.took_over_at.map_or(0, |_| JITTER)
    }

    pub fn on_left(&mut self, space: &Name, due: &Due, now: Millis) {
        let jitter = self.jitter();
        self.change_gate_of(space, due, |gate| gate.note_leaving(due.key, now, jitter));
    }

    /// `ended_at` is `None` if no attempt was made, and the request has used up nothing.
    pub fn release(&mut self, space: &Name, due: &Due, ended_at: Option<Millis>) {
        let jitter = self.jitter();
        self.change_gate_of(space, due, |gate| {
            gate.passed -= 1;
            if let Some(now) = ended_at {
                return gate.note_leaving(due.key, now, jitter);
            }
            gate.unsent.remove(&due.key);
            let spacing = due.limit.as_deref().map_or(0, |(_, limit)| spacing_micros(limit));
            gate.next_micros = gate.next_micros.saturating_sub(spacing);
        });
    }

    pub fn withdraw(&mut self, space: &Name, due: &Due) {
        self.change_gate_of(space, due, |gate| gate.waiting.remove(&rank(due)));
    }

    /// Lets none of those through this request's limit before then. Gives all that have passed it, and have yet to leave.
    pub fn close_until(
        &mut self,
        space: &Name,
        due: &Due,
        to: ClosedTo,
        until: Millis,
    ) -> BTreeSet<RequestKey> {
        let close = |gate: &mut Gate| {
            match to {
                ClosedTo::All => gate.closed_until = until,
                ClosedTo::ThoseWithReply => gate.replies_wait_until = Some(until),
            }
            gate.unsent.clone()
        };
        self.change_gate_of(space, due, close).unwrap_or_default()
    }

    pub fn waiting(&self) -> impl Iterator<Item = (&Name, RequestKey)> {
        let gates = self.gates.iter();
        gates
            .flat_map(|((space, _), gate)| gate.waiting.keys().map(move |&(_, seq, due)| (space, (due, seq))))
    }

    pub fn next_look(&self) -> Option<(Millis, &Name)> {
        self.looks.first().map(|(at, (space, _))| (*at, space))
    }
}
