//! Calls to shard leaders, with routing, timeouts and safe retries. Gateways and executors share it.
//!
//! A request that is not repeatable is sent again only after a node has said that it did nothing.
//! Each attempt has its own id, so such an answer cannot be taken for a later attempt's. A response
//! counts whichever attempt it is for, so a leader that is slower than the timeout still gets through.
//! A refusal of a client's write is final only if no earlier attempt can still arrive and take effect.
//!
//! Retries must not add to an overload. A link loses nothing without breaking, so a node that answers other calls is
//! taken to be busy, and is waited for. What goes unanswered otherwise is sent again only within a budget. While a shard's
//! copies turn calls away, one call searches for the leader, and the others wait for what it finds.

use std::collections::{BTreeMap, BTreeSet};

pub use super::call::Call;
use super::round_trip::RoundTrip;
use crate::message::{CallId, Issued};
use crate::request::{Refusal, Response};
use crate::routing::{Route, Router};
use crate::{ApiError, BootId, ErrorCode, HashMap, Message, Millis, Name, NodeId, ShardId, SpaceHash};

/// How long a first attempt may go unanswered. Later ones get longer, so that retries cannot bury a
/// leader that is only slow.
const ATTEMPT_TIMEOUT: Millis = 700;
const MAX_TIMEOUTS_COUNTED: u32 = 4;
/// Longer than a leader keeps a call in its queue. So a node that has answered only others for this long has lost it.
const LOST_AFTER: Millis = 2_500;
/// The same while the link to it is clogged. A repeat would put the call or its answer on that link once more.
const LOST_IN_A_CLOG_AFTER: Millis = 30_000;
/// The budget for calls that timed out: one is sent again in this time, and a second's worth can be saved up.
const RESEND_EVERY: Millis = 5;
const RESENDS_SAVED: Millis = 1_000;
const MAX_BACKOFF: Millis = 100;
/// The budget for calls that find no leader, once they have backed off that far.
const SEARCHES_PER_MS: Millis = 10;
/// What goes to a node whose link is down waits in vain, and brings no news of an election. So until that node
/// answers, it gets one call in this time, and the others ask the shard's other copies.
const SCOUT_EVERY: Millis = 50;
/// A scout then asks the other copies too, since no other call may be there to bring the news. Its answer still counts.
const SCOUT_PATIENCE: Millis = 100;
/// A copy that is not even said to lead is scouted only by a call that has made this many attempts. So is any
/// copy by a call that cannot be sent again, and would be lost with a silent one.
const ATTEMPTS_BEFORE_A_GUESS: u32 = 12;
/// The low bits of an id's number count a call's attempts, and the rest count the calls.
const ATTEMPT_BITS: u32 = 16;
/// A query has only one attempt. A repeat counts that as the last, which a node of any release can pass on.
const REPEAT: u32 = (1 << ATTEMPT_BITS) - 1;
/// The message for a query that its holder has surely not answered.
pub const TURNED_AWAY: &str = "the space has moved on from the node that was asked";
/// The message for a survey that must wait for a new leader, which is getting on. Its call lasts at least this much longer.
pub const STILL_READING: &str = "a shard's new leader is still reading its spaces";
/// The message for a provider's token whose key or terms have changed since it was verified. Its call has done nothing.
pub const ISSUER_HAS_CHANGED: &str = "its issuer has changed, so show the token again";
const PROLONGED_BY: Millis = 5_000;

impl CallId {
    pub fn is_repeat(self) -> bool {
        self.number as u32 & REPEAT == REPEAT
    }
}

/// A call that never gives up.
pub const FOREVER: Millis = Millis::MAX;

#[derive(Debug)]
struct Pending<T> {
    number: u64,
    call: Call,
    token: T,
    deadline: Millis,
    /// `None` while it waits to be sent again.
    sent_to: Option<NodeId>,
    lost_at: Millis,
    sent_at: Millis,
    wake_at: Millis,
    attempts: u32,
    timeouts: u32,
    /// Its last attempt went to a node whose link was down, so its next goes elsewhere.
    has_scouted: bool,
    /// A leader has been elected since its last attempt, so its next is no guess.
    has_news: bool,
    /// The last such node that it has tried.
    scouted: Option<NodeId>,
    /// The attempts at a client's write that it has stopped waiting for, and that nobody has refused.
    open: Vec<u64>,
    /// It ends with this when it wakes. Until then the open attempts may still be answered.
    refusal: Option<ApiError>,
}

impl<T> Pending<T> {
    fn leave_open(&mut self) {
        if self.sent_to.is_some() && self.call.is_clients_write() {
            self.open.push(self.attempt_number());
        }
    }

    /// An open attempt meets the same refusal only if the key keeps it. A retryable one promises nothing.
    fn may_belie(&self, refusal: &ApiError) -> bool {
        let is_kept = matches!(refusal.code, ErrorCode::VersionMismatch | ErrorCode::KeyReused);
        !self.open.is_empty() && !is_kept && !refusal.code.is_retryable()
    }

    fn attempt_number(&self) -> u64 {
        (self.number << ATTEMPT_BITS) | (u64::from(self.attempts) % (1 << ATTEMPT_BITS))
    }
}

/// The call that a shard's copies last turned away, with no news of their leader.
#[derive(Debug)]
struct Search {
    by: u64,
    /// Only another refusal extends it, since the leader may hold the call for long.
    until: Millis,
}

/// `T` is the caller's own note of what a call is for.
#[derive(Debug)]
pub struct Caller<T> {
    boot: BootId,
    lane: u16,
    next_number: u64,
    router: Router,
    /// The nodes that have not answered since their link broke, and when each may next be tried.
    scout_at: BTreeMap<NodeId, Millis>,
    /// Those that have left a call unanswered, and have answered none since. Their links may be choked, or about to break.
    mute: BTreeSet<NodeId>,
    searches: BTreeMap<ShardId, Search>,
    /// Only these are trusted to be holding a call on purpose. Dialling a silent node takes seconds to fail.
    answered_at: HashMap<NodeId, Millis>,
    clogged_at: HashMap<NodeId, Millis>,
    /// The budget for resends has been used up to this time.
    resent_until: Millis,
    round_trip: RoundTrip,
    /// Boxed, because a tree moves its values about.
    pending: BTreeMap<u64, Box<Pending<T>>>,
    wakes: BTreeSet<(Millis, u64)>,
    /// Messages for the driver to send.
    pub outgoing: Vec<(NodeId, Message)>,
    /// Calls that have ended, for the owner to take.
    pub finished: Vec<(T, Result<Response, ApiError>)>,
}

impl<T> Caller<T> {
    pub fn new(boot: BootId, lane: u16) -> Self {
        Self {
            boot,
            lane,
            next_number: 0,
            router: Router::default(),
            scout_at: BTreeMap::new(),
            mute: BTreeSet::new(),
            searches: BTreeMap::new(),
            answered_at: HashMap::default(),
            clogged_at: HashMap::default(),
            resent_until: 0,
            round_trip: RoundTrip::default(),
            pending: BTreeMap::new(),
            wakes: BTreeSet::new(),
            outgoing: Vec::new(),
            finished: Vec::new(),
        }
    }

    pub fn router(&self) -> &Router {
        &self.router
    }

    /// How long an answer must be out to count as late, going by the recent ones.
    pub fn lateness(&self, now: Millis) -> Millis {
        self.round_trip.lateness(now)
    }

    /// The calls to spaces that have yet to end.
    pub fn unanswered(&self) -> impl Iterator<Item = (&Name, &T)> {
        self.pending.values().filter_map(|pending| match &pending.call {
            Call::Space(space, _) | Call::Issued(space, _, _) => Some((space, &pending.token)),
            _ => None,
        })
    }

    pub fn in_flight(&self) -> usize {
        self.pending.len()
    }

    /// The leader of a hash's shard, if that is where calls go.
    pub fn leader(&self, hash: SpaceHash) -> Option<NodeId> {
        self.router.leader(hash)
    }

    /// When a call is next to be sent again or given up.
    pub fn next_tick(&self) -> Option<Millis> {
        self.wakes.first().map(|&(at, _)| at)
    }

    /// Calls that wait for a shard's earlier leader go to a new one at the next tick, if they safely can.
    pub fn learn(&mut self, route: &Route) {
        if self.router.learn(route) {
            self.follow_election(route);
        }
    }

    /// The next calls for the hash's shard go to a node that has acted as its leader.
    pub fn try_out(&mut self, hash: SpaceHash, node: NodeId) {
        self.mute.remove(&node);
        self.router.try_out(hash, node);
    }

    pub fn forget_routes(&mut self) {
        self.router = Router::default();
    }

    fn follow_election(&mut self, route: &Route) {
        route.leader.inspect(|leader| self.note_reachable(*leader));
        self.searches.remove(&route.shard);
        let is_astray = |pending: &Pending<T>| {
            pending.call.hash().is_some_and(|hash| route.range.contains(hash))
                && pending.sent_to != route.leader
                && (pending.sent_to.is_none() || pending.call.may_resend())
        };
        for number in self.numbers_where(is_astray) {
            let mut pending = self.take(number).expect("it was just listed");
            self.mute.extend(pending.sent_to);
            pending.leave_open();
            self.put(Pending { sent_to: None, wake_at: 0, has_news: true, ..pending });
        }
    }

    /// For a call that its owner makes directly. It takes its place in the order of the others.
    pub fn next_id(&mut self) -> CallId {
        self.next_number += 1;
        CallId { boot: self.boot, lane: self.lane, number: self.next_number << ATTEMPT_BITS }
    }

    /// Starts a call, which ends with `Unavailable` if no attempt has succeeded by `deadline`.
    pub fn call(&mut self, now: Millis, call: Call, deadline: Millis, token: T) {
        self.next_number += 1;
        let number = self.next_number;
        let attempts = if matches!(call, Call::Query(.., true)) { REPEAT - 1 } else { 0 };
        self.send(
            now,
            Pending {
                number,
                call,
                token,
                deadline,
                sent_to: None,
                lost_at: now,
                sent_at: now,
                wake_at: now,
                attempts,
                timeouts: 0,
                has_scouted: false,
                has_news: false,
                scouted: None,
                open: Vec::new(),
                refusal: None,
            },
        );
    }

    /// Ends the calls to spaces that `is_hopeless` picks, given their shards' routes, and returns their notes.
    pub fn abandon(&mut self, mut is_hopeless: impl FnMut(&T, &Name, &Route) -> bool) -> Vec<T> {
        let hopeless = self.pending.values().filter(|pending| match &pending.call {
            Call::Space(space, _) | Call::Issued(space, _, _) => (self.router.route(space.space_hash()))
                .is_some_and(|route| is_hopeless(&pending.token, space, route)),
            _ => false,
        });
        let numbers: Vec<_> = hopeless.map(|pending| pending.number).collect();
        numbers.into_iter().filter_map(|number| Some(self.take(number)?.token)).collect()
    }

    /// Forgets the calls that their owner no longer wants.
    pub fn retain(&mut self, mut wanted: impl FnMut(&T) -> bool) {
        self.pending.retain(|&number, pending| {
            let keep = wanted(&pending.token);
            if !keep {
                self.wakes.remove(&(pending.wake_at, number));
            }
            keep
        });
    }

    /// Changes in whose name a call's further attempts are made.
    pub fn reissue(&mut self, id: CallId, renew: impl FnOnce(Issued) -> Issued) {
        if let Some(pending) = self.pending.get_mut(&(id.number >> ATTEMPT_BITS))
            && let Call::Issued(_, _, issued) = &mut pending.call
        {
            *issued = renew(*issued);
        }
    }

    pub fn on_reply(&mut self, now: Millis, id: CallId, result: Result<Response, Refusal>) {
        if (id.boot, id.lane) != (self.boot, self.lane) {
            return;
        }
        let number = id.number >> ATTEMPT_BITS;
        if matches!(
            result,
            Err(Refusal::Error(_) | Refusal::Kept(_) | Refusal::Elsewhere(_) | Refusal::NewerIssuers(_))
        ) && let Some(pending) = self.pending.get_mut(&number)
        {
            pending.open.retain(|&attempt| attempt != id.number);
        }
        let is_awaited =
            |pending: &Pending<T>| pending.sent_to.is_some() && pending.attempt_number() == id.number;
        if result.is_err() && !self.pending.get(&number).is_some_and(|pending| is_awaited(pending)) {
            return;
        }
        let Some(mut pending) = self.take(number) else { return };
        let answerer = if is_awaited(&pending) { pending.sent_to } else { pending.scouted };
        answerer.inspect(|&node| self.note_reachable(node));
        if is_awaited(&pending) {
            let is_plain =
                matches!(pending.call, Call::Space(..) | Call::Issued(..)) && pending.call.wait() == 0;
            self.round_trip.learn(now, now - pending.sent_at, !is_plain);
        }
        self.answered_at.extend(answerer.map(|node| (node, now)));
        self.searches.retain(|_, search| search.by != number && now < search.until);
        match result {
            Ok(response) => self.finished.push((pending.token, Ok(response))),
            Err(Refusal::Error(error))
                if matches!(pending.call, Call::Survey(..) | Call::Cut(..))
                    && &*error.message == STILL_READING =>
            {
                self.retry(now, Pending { deadline: pending.deadline.max(now + PROLONGED_BY), ..pending });
            }
            Err(Refusal::Error(error)) if pending.may_belie(&error) => {
                let wake_at = pending.deadline.min(now + ATTEMPT_TIMEOUT);
                self.put(Pending { sent_to: None, wake_at, refusal: Some(error), ..pending });
            }
            Err(Refusal::Error(error)) => self.finished.push((pending.token, Err(error))),
            Err(Refusal::Kept(error)) => self.finished.push((pending.token, Err(error.kept()))),
            Err(Refusal::NewerIssuers(newer)) => match pending.call {
                Call::Issued(_, _, issued) if issued.revision() >= Some(newer.revision) => {
                    self.retry(now, pending)
                }
                _ if !pending.open.is_empty() => self.give_up(pending),
                _ => {
                    let error = ApiError::new(ErrorCode::Unavailable, ISSUER_HAS_CHANGED);
                    self.finished.push((pending.token, Err(error)));
                }
            },
            Err(Refusal::Unsure) => self.fate_unknown(now, pending),
            Err(Refusal::Elsewhere(_)) if matches!(pending.call, Call::Query(..)) => {
                self.finished.push((pending.token, Err(ApiError::new(ErrorCode::Unavailable, TURNED_AWAY))));
            }
            Err(Refusal::Elsewhere(_)) if pending.call.hash().is_none() => self.give_up(pending),
            Err(Refusal::Elsewhere(route)) => {
                if let Some(route) = route.as_ref().filter(|route| self.router.learn(route)) {
                    self.follow_election(route);
                    pending.has_news = true;
                } else if let Some(route) = &route {
                    self.let_search(now, &pending, route);
                }
                self.avoid_last_target(&pending);
                // After a restore the true route is older than the known one, and may have other copies.
                if let (Some(hash), Some(route)) = (pending.call.hash(), route)
                    && let Some(leader) = route.leader.filter(|_| pending.attempts >= ATTEMPTS_BEFORE_A_GUESS)
                    && self.router.route(hash).is_some_and(|known| !known.replicas.contains(&leader))
                    && pending.sent_to != Some(leader)
                {
                    self.router.try_out(hash, leader);
                }
                self.retry(now, pending);
            }
        }
    }

    /// The link to a node broke, so what was sent there need not wait for its timeout.
    pub fn on_unreachable(&mut self, now: Millis, node: NodeId) {
        self.scout_at.entry(node).or_insert(now);
        self.clogged_at.remove(&node);
        for number in self.numbers_where(|pending| pending.sent_to == Some(node)) {
            let pending = self.take(number).expect("it was just listed");
            self.avoid_last_target(&pending);
            self.fate_unknown(now, pending);
        }
    }

    /// The node is alive, but messages to or from it wait behind others.
    pub fn on_clogged(&mut self, now: Millis, node: NodeId) {
        self.clogged_at.insert(node, now);
    }

    pub fn tick(&mut self, now: Millis) {
        while let Some(&(_, number)) = self.wakes.first().filter(|(wake_at, _)| *wake_at <= now) {
            let mut pending = self.take(number).expect("every wake has its call");
            if let Some(refusal) = pending.refusal.take() {
                self.end_refused(pending, refusal);
            } else if pending.sent_to.is_none() {
                self.send(now, pending);
            } else if self.keeps_waiting(now, &pending) {
                self.put(Pending { wake_at: pending.deadline.min(now + ATTEMPT_TIMEOUT / 2), ..pending });
            } else {
                self.mute.extend(pending.sent_to);
                pending.timeouts += u32::from(!pending.has_scouted);
                self.avoid_last_target(&pending);
                self.fate_unknown(now, pending);
            }
        }
    }

    /// For a call that has timed out. Otherwise its resend is charged to the budget.
    fn keeps_waiting(&mut self, now: Millis, pending: &Pending<T>) -> bool {
        if !pending.call.may_resend() || pending.has_scouted || now >= pending.deadline {
            return false;
        }
        let answered_at = pending.sent_to.and_then(|node| self.answered_at.get(&node));
        let is_busy = now < pending.lost_at && answered_at.is_some_and(|at| now < at + ATTEMPT_TIMEOUT);
        let clogged_at = pending.sent_to.and_then(|node| self.clogged_at.get(&node));
        let is_under_way = now < pending.sent_at + LOST_IN_A_CLOG_AFTER
            && clogged_at.is_some_and(|at| now < at + LOST_AFTER);
        let waits = is_busy || is_under_way || self.resent_until > now;
        if !waits {
            self.resent_until = self.resent_until.max(now.saturating_sub(RESENDS_SAVED)) + RESEND_EVERY;
        }
        waits
    }

    fn send(&mut self, now: Millis, mut pending: Pending<T>) {
        let wait = pending.call.wait();
        let target = match &pending.call {
            Call::Query(_, holder, ..) | Call::Inspect(_, holder) => Some(holder.node),
            Call::Order(order) => Some(order.holder.node),
            Call::Pinned(node, ..) => Some(*node),
            call => call.hash().and_then(|hash| self.target(now, hash, &pending)),
        };
        let Some(target) = target else {
            pending.attempts += 2;
            return self.retry(now, pending);
        };
        if self.waits_for_search(now, &pending, target) {
            pending.attempts += 1;
            return self.retry(now, pending);
        }
        let timeout = (ATTEMPT_TIMEOUT << pending.timeouts.min(MAX_TIMEOUTS_COUNTED)).max(self.lateness(now));
        pending.sent_at = now;
        let only_chance =
            matches!(pending.call, Call::Space(..) | Call::Issued(..) | Call::Query(..) | Call::Order(_))
                && !pending.call.may_resend();
        (pending.sent_to, pending.has_news) = (Some(target), false);
        pending.lost_at = now + wait + LOST_AFTER;
        pending.has_scouted = self.scout_at.contains_key(&target);
        pending.scouted = pending.has_scouted.then_some(target).or(pending.scouted);
        pending.wake_at = match pending.call.hash() {
            _ if only_chance => pending.deadline,
            Some(hash) if pending.has_scouted && pending.call.may_resend() && self.has_live_copy(hash) => {
                now + SCOUT_PATIENCE.max(self.lateness(now))
            }
            _ if wait > 0 && self.answered_at.contains_key(&target) => now + wait + timeout,
            _ => now + timeout,
        };
        pending.attempts += 1;
        let id = CallId { boot: self.boot, lane: self.lane, number: pending.attempt_number() };
        self.outgoing.push((target, pending.call.message(id, pending.deadline.saturating_sub(now))));
        self.put(pending);
    }

    fn target(&mut self, now: Millis, hash: SpaceHash, pending: &Pending<T>) -> Option<NodeId> {
        let Route { replicas, leader, .. } = self.router.route(hash)?;
        let may_guess = pending.attempts >= ATTEMPTS_BEFORE_A_GUESS && !pending.has_news;
        let is_worth_a_try = |copy: &&NodeId| {
            !pending.has_scouted
                && (may_guess || *leader == Some(**copy) && pending.call.may_resend())
                && self.scout_at.get(copy).is_some_and(|&at| at <= now)
        };
        if let Some(&copy) = replicas.iter().filter(is_worth_a_try).min_by_key(|copy| self.scout_at[copy]) {
            self.scout_at.insert(copy, now + SCOUT_EVERY);
            return Some(copy);
        }
        let (copies, leader) = (replicas.len(), *leader);
        let is_passed_over = |it: &NodeId| {
            self.scout_at.contains_key(it) || leader != Some(*it) && !may_guess && self.mute.contains(it)
        };
        for _ in 0..copies {
            let Some(down) = self.router.target(hash).filter(is_passed_over) else { break };
            self.router.avoid(hash, down);
        }
        self.router.target(hash)
    }

    /// Only a follower's refusal holds for every call to the shard.
    fn let_search(&mut self, now: Millis, refused: &Pending<T>, route: &Route) {
        let is_its_shard = refused.call.hash().is_some_and(|hash| route.range.contains(hash));
        if is_its_shard && route.leader != refused.sent_to {
            let until = now + 2 * self.backoff(now, refused.attempts, MAX_BACKOFF) + self.lateness(now);
            self.searches.insert(route.shard, Search { by: refused.number, until });
        }
    }

    /// A call's first two attempts always go, and scouts have a pace of their own.
    fn waits_for_search(&self, now: Millis, pending: &Pending<T>, target: NodeId) -> bool {
        pending.attempts > 1
            && !pending.has_scouted
            && !self.scout_at.contains_key(&target)
            && self.searcher(now, pending).is_some_and(|number| number != pending.number)
    }

    /// The call that searches for the leader of this call's shard.
    fn searcher(&self, now: Millis, pending: &Pending<T>) -> Option<u64> {
        let search = self.searches.get(&self.router.route(pending.call.hash()?)?.shard)?;
        (now < search.until).then_some(search.by)
    }

    fn backoff(&self, now: Millis, attempts: u32, longest: Millis) -> Millis {
        longest.min(5 * Millis::from(attempts)).max(self.lateness(now) / 2)
    }

    fn has_live_copy(&self, hash: SpaceHash) -> bool {
        self.router
            .route(hash)
            .is_some_and(|route| route.replicas.iter().any(|it| !self.scout_at.contains_key(it)))
    }

    fn note_reachable(&mut self, node: NodeId) {
        self.scout_at.remove(&node);
        self.mute.remove(&node);
    }

    fn fate_unknown(&mut self, now: Millis, mut pending: Pending<T>) {
        pending.leave_open();
        if pending.call.may_resend() { self.retry(now, pending) } else { self.give_up(pending) }
    }

    fn retry(&mut self, now: Millis, mut pending: Pending<T>) {
        if now >= pending.deadline {
            return self.give_up(pending);
        }
        if pending.attempts <= 1 {
            return self.send(now, pending);
        }
        pending.sent_to = None;
        let crowd = if self.searcher(now, &pending) == Some(pending.number) { 1 } else { self.pending.len() };
        let longest = MAX_BACKOFF.max(crowd as Millis / SEARCHES_PER_MS);
        pending.wake_at = now + self.backoff(now, pending.attempts, longest);
        self.put(pending);
    }

    fn end_refused(&mut self, pending: Pending<T>, mut error: ApiError) {
        if pending.may_belie(&error) {
            let message =
                format!("one attempt got no answer and may yet take effect; another was refused: {error}");
            error = ApiError::new(ErrorCode::Unavailable, message);
        }
        self.finished.push((pending.token, Err(error)));
    }

    fn give_up(&mut self, pending: Pending<T>) {
        let message = "the cluster did not answer in time; the request may or may not have taken effect";
        self.finished.push((pending.token, Err(ApiError::new(ErrorCode::Unavailable, message))));
    }

    fn avoid_last_target(&mut self, pending: &Pending<T>) {
        if let (Some(hash), Some(node)) = (pending.call.hash(), pending.sent_to) {
            self.router.avoid(hash, node);
        }
    }

    fn numbers_where(&self, test: impl Fn(&Pending<T>) -> bool) -> Vec<u64> {
        self.pending.values().filter(|pending| test(pending)).map(|pending| pending.number).collect()
    }

    fn put(&mut self, pending: Pending<T>) {
        self.wakes.insert((pending.wake_at, pending.number));
        self.pending.insert(pending.number, Box::new(pending));
    }

    fn take(&mut self, number: u64) -> Option<Pending<T>> {
        let pending = self.pending.remove(&number)?;
        self.wakes.remove(&(pending.wake_at, number));
        Some(*pending)
    }
}
