//! One of a node's threads for spaces, and what it does in a round.
//!
//! Where a space's leader and its executor are on one lane, an event is accepted, run and judged within one edit of the
//! space, by plain calls (`near`). What they cannot settle at once passes as messages, as it does between nodes.

use std::cell::RefMut;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewell_executor::{DoneErrand, Errand, Executor};
use tidewell_model::cluster::MapChange;
use tidewell_model::feed::Feed;
use tidewell_model::near::IfQuick;
use tidewell_model::request::{Request, Response};
use tidewell_model::run::Runner;
use tidewell_model::storage::View;
use tidewell_model::time::TICK;
use tidewell_model::wire::{Label, LaneId};
use tidewell_model::{Message, Millis, Name, NodeId, Now};

use super::arrivals::Arrivals;
use super::delegation::{News, Report};
use super::disk_waits::RETRY_AFTER;
use super::leaders::{Leaders, Load};
use super::near::{NearLeaders, Tap};
use super::vitals::Service;

/// So many spaces go through each stage together, so that its code is fetched once for all. See `journal/executor-path.md`.
const VISITED_TOGETHER: usize = 8;
/// Of a shard that moves.
const WARMED_DOCS: usize = 8_192;

#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub enum LaneInput<S> {
    Message(NodeId, Message),
    News(News<S>),
    Errand(Box<DoneErrand>),
    Map(Arc<MapChange>),
    Unreachable(NodeId),
    /// No process listens at the node's address.
    Absent(NodeId),
    /// The node is alive, but messages to or from it wait behind others.
    Clogged(NodeId),
}

impl<S> LaneInput<S> {
    /// Whether it cuts a [rest](Lane::rest) short.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Message(_, message) => is_urgent(message),
            Self::News(news) => news.is_urgent(),
            Self::Errand(_) | Self::Map(_) | Self::Unreachable(_) | Self::Absent(_) => true,
            Self::Clogged(_) => false,
        }
    }
}

/// A run may need many loads in a row, and must not wait a period for each.
pub fn is_urgent(message: &Message) -> bool {
    matches!(message, Message::Reply { result: Ok(Response::Loaded(_)), .. })
}

/// What a round leaves for the driver.
pub struct LaneWork<S> {
    pub messages: Vec<(NodeId, Message)>,
    /// To be answered by [`tidewell_store::serve`].
    pub loads: Vec<Load<S>>,
    /// The nodes that effects will go to once their waves commit. A handshake can be made meanwhile.
    pub addressees: Vec<NodeId>,
    /// To be run on other threads, and brought back as [`LaneInput::Errand`].
    pub errands: Vec<Errand>,
    /// For the Raft thread.
    pub reports: Vec<Report>,
}

/// A round takes in all inputs, works for a while, and ends.
pub struct Lane<R: Runner, S> {
    me: NodeId,
    id: LaneId,
    near: Option<Rc<NearLeaders<S>>>,
    pub executor: Option<Executor<R>>,
    arrivals: Arrivals,
    outgoing: Vec<(NodeId, Message)>,
    /// These are empty between uses, but keep their memory.
    passing: Vec<(NodeId, Message)>,
    visited: Vec<Name>,
    feeds: Vec<Feed>,
    /// They wait for spare time.
    errands: Vec<Errand>,
    tick_at: Millis,
    has_work: bool,
}

impl<R: Runner, S: View + Send + Sync + 'static> Lane<R, S> {
    pub fn new(
        me: NodeId,
        id: LaneId,
        leading: Option<(Leaders<S>, IfQuick)>,
        mut executor: Option<Executor<R>>,
    ) -> Self {
        let near = leading.map(|(leaders, if_quick)| {
            Rc::new(NearLeaders {
                leaders: leaders.into(),
                disk_waits: Default::default(),
                if_quick,
                time_loading: Default::default(),
                tap: Default::default(),
            })
        });
        if let (Some(near), Some(executor)) = (&near, &mut executor) {
            executor.share_lane_with(near.clone());
        }
        Self {
            me,
            id,
            near,
            executor,
            arrivals: Arrivals::default(),
            outgoing: Vec::new(),
            passing: Vec::new(),
            visited: Vec::new(),
            feeds: Vec::new(),
            errands: Vec::new(),
            tick_at: 0,
            has_work: false,
        }
    }

    /// Shows the simulator, as messages, all that the lane's leaders and executor tell each other.
    pub fn set_tap(&mut self, tap: Tap) {
        self.near.as_ref().inspect(|near| _ = near.tap.set(tap));
    }

    /// This borrows the whole lane, so the executor, which may call the leaders, cannot be called meanwhile.
    fn leaders(&self) -> Option<RefMut<'_, Leaders<S>>> {
        self.near.as_ref().map(|near| near.leaders.borrow_mut())
    }

    fn tell_leaders(&self, tell: impl FnOnce(&mut Leaders<S>)) {
        if let Some(mut leaders) = self.leaders() {
            tell(&mut leaders);
        }
    }

    pub fn take_in(&mut self, now: Now, inputs: impl Iterator<Item = LaneInput<S>>) {
        self.tell_leaders(|leaders| leaders.set_time(now));
        for mut input in inputs {
            if let LaneInput::Message(
                _,
                Message::Call { space, request: request @ Request::Repeat(..), .. },
            ) = &mut input
            {
                self.tell_leaders(|leaders| leaders.admission().unwrap_repeat(space, request));
            }
            match input {
                LaneInput::Message(from, message) if self.near.is_none() || self.executor.is_none() => {
                    self.receive(now, from, message)
                }
                LaneInput::Message(from, message) => {
                    if let Some(message) = self.arrivals.offer(from, message) {
                        self.receive(now, from, message);
                    }
                }
                LaneInput::News(news) => self.leaders().expect("only a store has news").on_news(news),
                LaneInput::Errand(done) => {
                    self.executor.as_mut().expect("only an executor has errands").on_errand(now, *done)
                }
                LaneInput::Map(change) => {
                    self.tell_leaders(|leaders| leaders.on_map(&change));
                    self.executor.iter_mut().for_each(|it| it.on_map(&change));
                }
                LaneInput::Unreachable(node) => {
                    self.tell_leaders(|leaders| leaders.on_unreachable(node));
                    self.executor.iter_mut().for_each(|it| it.on_unreachable(now, node))
                }
                LaneInput::Absent(node) => self.tell_leaders(|leaders| leaders.on_absent(node)),
                LaneInput::Clogged(node) => {
                    self.tell_leaders(|leaders| leaders.on_clogged(node));
                    self.executor.iter_mut().for_each(|it| it.on_clogged(now, node))
                }
            }
        }
        // Timeouts are judged after the inputs, which may hold what they were waiting for.
        if now.mono >= self.tick_at {
            self.tick_at = now.mono + TICK.as_millis() as Millis;
            self.tell_leaders(Leaders::tick);
            self.executor.iter_mut().for_each(|executor| executor.tick(now));
            let age = self.executor.as_ref().map_or(0, Executor::longest_wait);
            self.tell_leaders(|leaders| leaders.admission().on_oldest_event(age));
        }
    }

    fn receive(&mut self, now: Now, from: NodeId, message: Message) {
        match (Label::of(&message), &mut self.executor) {
            (Label::Leader(_) | Label::Beat, _) => {
                if let Some(near) = &self.near {
                    near.receive(from, message)
                }
            }
            (Label::Holder(_) | Label::Reply(_), Some(executor)) => executor.receive(now, from, message),
            _ => {}
        }
    }

    fn seals_at(&self) -> Option<Duration> {
        self.leaders()?.seals_at()
    }

    /// Runs what the round has brought, takes one step, and more for as long as `may_go_on`, which is told when the lane's
    /// next proposal is due. Once the round `is_long`, the rest of its posts wait in admission's queue.
    pub fn work(
        &mut self,
        now: Now,
        is_long: impl FnMut() -> bool,
        mut may_go_on: impl FnMut(Option<Duration>) -> bool,
    ) {
        self.near.iter().for_each(|near| near.end_disk_waits());
        self.visit_arrivals(now, is_long);
        if self.executor.is_none() {
            while self.visit_waiting(now) {}
            self.exchange(now);
            return;
        }
        self.visit_waiting(now);
        self.exchange(now);
        loop {
            let seals_at = self.seals_at();
            let Some(executor) = &mut self.executor else { return };
            self.has_work = executor.work(now);
            while self.has_work && (may_go_on(seals_at) || executor.is_owed_time()) {
                self.has_work = executor.work(now);
            }
            let was_cut_short = self.has_work;
            self.has_work |= self.exchange(now);
            let calls_wait = self.leaders().is_some_and(|mut it| !it.admission().is_empty());
            if was_cut_short || !(self.has_work || calls_wait) || !may_go_on(self.seals_at()) {
                return;
            }
            if self.visit_waiting(now) {
                self.exchange(now);
            } else if !self.has_work {
                return;
            }
        }
    }

    /// Takes a few spaces at a time from their calls to their verdicts, while those are in the processor's caches. A late lane does
    /// so too: only to accept an event would make it dearer, and the lane later still.
    fn visit_arrivals(&mut self, now: Now, mut is_long: impl FnMut() -> bool) {
        let Some(near) = self.near.clone() else { return };
        while self.arrivals.take_visit(&mut self.visited, |from, call| near.receive(from, call)) {
            if self.visited.len() >= VISITED_TOGETHER {
                self.run_visited(now);
            }
            if is_long() {
                near.leaders.borrow_mut().admission().close_round();
            }
        }
        self.run_visited(now);
    }

    /// The same for a few calls that have waited. False if none has room.
    fn visit_waiting(&mut self, now: Now) -> bool {
        self.near.as_ref().inspect(|near| near.leaders.borrow_mut().take_waiting(&mut self.visited));
        let has_any = !self.visited.is_empty();
        self.run_visited(now);
        has_any
    }

    fn run_visited(&mut self, now: Now) {
        let (Some(near), Some(executor)) = (&self.near, &mut self.executor) else {
            return self.visited.clear();
        };
        self.visited.drain(..).for_each(|space| near.take_feeds(self.me, &space, &mut self.feeds));
        executor.visit(now, self.me, self.feeds.drain(..));
    }

    /// Passes messages from the executor to the leaders, and back. True if the executor got any, or other work.
    fn exchange(&mut self, now: Now) -> bool {
        let mut passing = std::mem::take(&mut self.passing);
        if let Some(executor) = &mut self.executor {
            passing.extend(executor.flush(now));
        }
        self.pass(now, &mut passing);
        if let Some(mut leaders) = self.leaders() {
            leaders.flush();
            passing.append(&mut leaders.outgoing);
        }
        let has_news = self.pass(now, &mut passing);
        self.passing = passing;
        has_news || self.executor.as_ref().is_some_and(Executor::has_new_work)
    }

    /// True if any of the messages was for this lane.
    fn pass(&mut self, now: Now, messages: &mut Vec<(NodeId, Message)>) -> bool {
        let mut any = false;
        for (to, message) in messages.drain(..) {
            if to == self.me && Label::of(&message).lane(self.id.count) == Some(self.id.index) {
                any = true;
                self.near.as_ref().and_then(|near| near.tap.get()).inspect(|tap| tap(&message));
                self.receive(now, to, message);
            } else {
                self.outgoing.push((to, message));
            }
        }
        any
    }

    /// `at` is the time since the start of the process. `has_mail` says that inputs wait for the next round.
    pub fn end_round(&mut self, at: Duration, has_mail: bool) -> LaneWork<S> {
        let messages = std::mem::take(&mut self.outgoing);
        self.errands.extend(self.executor.iter_mut().flat_map(Executor::take_errands));
        let may_all_go = !self.errands.iter().all(Errand::is_short)
            && self.leaders().is_none_or(|mut it| it.admission().admit_errands());
        let errands = self.errands.extract_if(.., |it| may_all_go || it.is_short()).collect();
        let Some(mut leaders) = self.leaders() else {
            return LaneWork {
                messages,
                errands,
                addressees: Vec::new(),
                loads: Vec::new(),
                reports: Vec::new(),
            };
        };
        leaders.end_round(at, !has_mail && !self.has_work);
        for report in &mut leaders.reports {
            if let (Report::WorkingSets(_, sets), Some(executor)) = (report, &self.executor) {
                executor.describe(sets, WARMED_DOCS / self.id.count);
            }
        }
        LaneWork {
            messages,
            errands,
            addressees: std::mem::take(&mut leaders.addressees),
            loads: std::mem::take(&mut leaders.loads),
            reports: std::mem::take(&mut leaders.reports),
        }
    }

    /// After each round: how long it has taken, and how much of that was CPU time.
    pub fn time_round(&mut self, took: Duration, on_a_core: Duration) {
        self.tell_leaders(|leaders| leaders.admission().time_round(took, on_a_core));
    }

    /// Between rounds. Gives whether this lane's usual work lacks a core, and is told whether another's does.
    pub fn share_cores(&mut self, another_lacks_one: bool) -> bool {
        self.leaders().is_some_and(|mut leaders| {
            leaders.admission().is_asked_to_give_way = another_lacks_one;
            leaders.admission().lacks_a_core()
        })
    }

    /// How long events and clients' calls wait for this thread. Waits for loads and for the log do not count.
    pub fn queue_wait(&self) -> Millis {
        let of_events = self.executor.as_ref().map_or(0, |it| it.stats().queue_wait);
        of_events.max(self.leaders().map_or(0, |mut it| it.admission().longest_wait()))
    }

    pub fn service(&self) -> Service {
        match self.leaders().map(|mut it| (it.admission().serves(), it.admission().refuses())) {
            Some((true, true)) => Service::Refuses,
            Some((true, false)) => Service::Serves,
            _ => Service::None,
        }
    }

    /// Between rounds, for a test's engine. The next round then starts what is due, however soon it comes.
    pub fn look_ahead(&mut self) -> tidewell_store::Outlook {
        self.tick_at = 0;
        self.leaders().map(|mut leaders| leaders.look_ahead()).unwrap_or_default()
    }

    /// Between rounds. It looks at every space, so it is for the simulator.
    pub fn check_invariants(&mut self) {
        self.leaders().iter_mut().for_each(|leaders| leaders.check_invariants());
        self.executor.iter().for_each(Executor::check_invariants);
    }

    /// How long the next round is put off, whatever comes that is not urgent. `None` for a lane that no tick is near.
    pub fn rest(&self, at: Duration) -> Option<Duration> {
        let end = self.leaders()?.cadence.rest_ends_at.filter(|&end| at < end)?;
        Some((end - at).min(self.patience(at, TICK)))
    }

    /// How long the next round may wait for an input, if the thread need not be back before `longest` otherwise.
    pub fn patience(&self, at: Duration, longest: Duration) -> Duration {
        if self.has_work {
            return Duration::ZERO;
        }
        if self.near.as_ref().is_some_and(|near| !near.disk_waits.borrow().is_empty()) {
            let retry = Duration::from_millis(RETRY_AFTER);
            return self.leaders().map_or(retry, |leaders| leaders.patience(at, retry).min(retry));
        }
        let longest = if self.errands.is_empty() { longest } else { TICK };
        let until = |tick: Millis| Duration::from_millis(tick).saturating_sub(at);
        let next_tick = self.executor.as_ref().and_then(Executor::next_tick);
        let patience = next_tick.map_or(longest, until).clamp(TICK, longest);
        self.leaders().map_or(patience, |leaders| leaders.patience(at, patience))
    }
}
