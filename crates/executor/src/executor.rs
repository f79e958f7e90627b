//! One thread's spaces: hands them their messages, timers and stints, and holds them to one budget.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::cluster::MapChange;
use tidewell_model::feed::Feed;
use tidewell_model::near::NearLeader;
use tidewell_model::request::{Refusal, Response};
use tidewell_model::routing::Route;
use tidewell_model::run::Runner;
use tidewell_model::succession::WorkingSet;
use tidewell_model::trail::Needed;
use tidewell_model::{BootId, Epoch, HashMap, HashSet, Message, Millis, Name, NodeId, Now, mark, trail};

use crate::Config;
use crate::buffers::Trade;
use crate::context::{Context, Purpose};
use crate::engine::Engine;
use crate::errands::{DoneErrand, Errand};
use crate::ids::{NO_SPACE, SpaceId};
use crate::rota::{Appetite, Rota};
use crate::scheduler::query::{Asker, Query};
use crate::space::Spare;
use crate::space::schedule::Left;
use crate::space::{Ending, Levels, Space};
use crate::stats::Stats;
use crate::table::Table;
use crate::view::opening::Start;

/// How many cells eviction may look at in one round, while all the thread's spaces wait.
const EVICTION_VISITS: usize = 2_000;
/// After this many rounds that have freed too little, it rests until the next tick.
const EVICTION_ROUNDS: u32 = 10;
/// How long it trusts a measure of what it cannot free.
const FLOOR_HOLDS_FOR: Millis = 1_000;
/// How many documents a working set names for each of its space's recent commits.
const DOCS_PER_COMMIT: usize = 2;
/// How often a space shows unasked that it lives, while its link is clogged.
const SIGNS_EVERY: Millis = 500;
/// A visit has a stint and so much time for each item that it brings, and for this many more unless the space is behind.
const RUNS_PER_ITEM: Duration = Duration::from_micros(100);
const SPARE_ITEMS: u32 = 12;

struct Slot {
    space: Space,
    /// Its part of the stats, as last counted.
    levels: Levels,
    timer: Option<Millis>,
    in_rota: bool,
    appetite: Appetite,
    to_flush: bool,
    next_sign_at: Millis,
    /// A lease from another leadership, which it takes up if its own has ended.
    successor: Option<Epoch>,
}

/// What is left of a space's time ahead of the rota.
struct Visit {
    id: SpaceId,
    stints: u32,
    time: Duration,
    has_work: bool,
}

impl Slot {
    fn may_go_on(&self, rota: &Rota, visit: &Visit) -> bool {
        visit.has_work
            && visit.stints > 0
            && !visit.time.is_zero()
            && rota.lets_pass(self.space.demand(self.appetite))
    }

    fn take_stints<R: Runner>(
        &mut self,
        cx: &mut Context,
        engine: &mut Engine<R>,
        rota: &Rota,
        visit: &mut Visit,
    ) {
        while self.may_go_on(rota, visit) {
            let (left, runs_took) = self.take_stint(cx, engine);
            (visit.has_work, visit.time) = (left != Left::Nothing, visit.time.saturating_sub(runs_took));
            if left == Left::Wave {
                return;
            }
            visit.stints -= 1;
        }
    }

    /// Gives what may be left to do, and what its runs took.
    fn take_stint<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> (Left, Duration) {
        let before = engine.runner.time_spent();
        let left = self.space.work(cx, engine);
        let runs_took = engine.runner.time_spent() - before;
        self.appetite.record(runs_took);
        (left, runs_took)
    }
}

/// The spaces of one executor thread.
pub struct Executor<R: Runner> {
    cx: Context,
    engine: Engine<R>,
    ids: HashMap<Name, SpaceId>,
    slots: Table<Slot>,
    /// One for each of the visits that are made together. All other work has the first.
    spares: Vec<Spare>,
    /// Empty between calls, but it keeps its memory.
    visits: Vec<Visit>,
    /// Spaces that may have work, in the order of their stints.
    rota: Rota,
    to_flush: Vec<SpaceId>,
    timers: BTreeSet<(Millis, SpaceId)>,
    /// The place among the slots that eviction has got to.
    hand: usize,
    /// The rounds since the last tick in which eviction freed too little.
    short_evictions: u32,
    /// How many spaces eviction has gone through without reaching its goal.
    swept_in_vain: usize,
    /// What was left when it had last freed all that it could, and until when that counts.
    floor: Option<(usize, Millis)>,
    /// Spaces have closed since the last tick, and their calls may still be out.
    has_orphans: bool,
    /// Grants have woken spaces since the last stint.
    has_new_work: bool,
}

impl<R: Runner> Executor<R> {
    pub fn new(config: Config, runner: R) -> Self {
        Self {
            cx: Context::new(config, runner.seed_of_cluster()),
            engine: Engine::new(runner),
            ids: HashMap::default(),
            slots: Table::default(),
            spares: vec![Spare::default()],
            visits: Vec::new(),
            rota: Rota::default(),
            to_flush: Vec::new(),
            timers: BTreeSet::new(),
            hand: 0,
            short_evictions: 0,
            swept_in_vain: 0,
            floor: None,
            has_orphans: false,
            has_new_work: false,
        }
    }

    /// Before its first message.
    pub fn share_lane_with(&mut self, leader: Rc<dyn NearLeader>) {
        self.cx.near = Some(leader);
    }

    /// Takes a `Feed`, a `Reply`, a `Query`, an `Order` or an `Inspect`.
    pub fn receive(&mut self, now: Now, from: NodeId, message: Message) {
        self.cx.set_time(now);
        match message {
            Message::Feed(feed) => {
                if let Some(id) = self.addressee_of(from, &feed) {
                    self.wake(id, |space, cx| space.on_feed(cx, feed));
                }
            }
            Message::Query { id: call, space, holder, selection, patience } => {
                let Some(id) = self.leased(&space, holder.boot, holder.epoch) else {
                    return self.cx.reply(from, call, Err(Refusal::Elsewhere(None)));
                };
                let deadline = now.mono.saturating_add(patience);
                let asker = Asker::Client(from, call);
                let query = Query { asker, min_seq: holder.seq, selection, deadline };
                self.wake_for_client(id, |space, cx| space.on_query(cx, query));
            }
            Message::Order { id: call, order } => {
                match self.leased(&order.space, order.holder.boot, order.holder.epoch) {
                    Some(id) => {
                        let order = Arc::unwrap_or_clone(order);
                        self.wake_for_client(id, |space, cx| space.on_order(cx, from, call, order))
                    }
                    None => self.cx.reply(from, call, Err(Refusal::Elsewhere(None))),
                }
            }
            Message::Inspect { id: call, space, epoch } => {
                let space = self.ids.get(&space).and_then(|id| self.slots.get(*id)).map(|slot| &slot.space);
                let waits = space.filter(|it| it.epoch() == epoch).map(|it| Response::Waits(it.waits()));
                self.cx.reply(from, call, waits.ok_or(Refusal::Elsewhere(None)));
            }
            Message::Reply { id, result } => {
                self.cx.caller.on_reply(now.mono, id, result);
                self.hand_out_answers();
            }
            _ => {}
        }
    }

    fn addressee_of(&mut self, from: NodeId, feed: &Feed) -> Option<SpaceId> {
        let opened = self.cx.stats.spaces_opened;
        let id = self.leased(&feed.space, feed.holder, feed.epoch)?;
        if self.cx.stats.spaces_opened > opened {
            // A new leader's grants come before the map names it.
            self.cx.caller.try_out(feed.space.space_hash(), from);
        }
        if feed.nudge {
            self.cx.send(from, Message::Alive { space: feed.space.clone(), epoch: feed.epoch });
        }
        Some(id)
    }

    /// Takes feeds, and lets their spaces work at once, ahead of the rota, unless their runs are long.
    ///
    /// All of them make their runs before any cuts its wave, so that the code for each stays in the processor's caches.
    pub fn visit(&mut self, now: Now, from: NodeId, feeds: impl Iterator<Item = Feed>) {
        self.cx.set_time(now);
        let mut visits = std::mem::take(&mut self.visits);
        self.cx.puts_waves_off = true;
        for feed in feeds {
            let Some(id) = self.addressee_of(from, &feed) else { continue };
            if self.spares.len() <= visits.len() {
                self.spares.push(Spare::default());
            }
            let slot = self.slots.get_mut(id).expect("it has been opened");
            let stints = feed.items.len() as u32 + if slot.in_rota { 0 } else { SPARE_ITEMS };
            slot.space.trade(&mut self.spares[visits.len()], Trade::Borrow);
            slot.space.on_feed(&mut self.cx, feed);
            let mut visit = Visit { id, stints, time: RUNS_PER_ITEM * stints, has_work: true };
            slot.take_stints(&mut self.cx, &mut self.engine, &self.rota, &mut visit);
            visits.push(visit);
        }
        self.cx.puts_waves_off = false;
        for (at, mut visit) in visits.drain(..).enumerate() {
            let Some(slot) = self.slots.get_mut(visit.id) else { continue };
            trail::follow(slot.space.name());
            let may_go_on = slot.may_go_on(&self.rota, &visit);
            visit.has_work &= slot.space.cut_put_off_wave(&mut self.cx, may_go_on) != Some(Left::Nothing);
            slot.take_stints(&mut self.cx, &mut self.engine, &self.rota, &mut visit);
            if slot.in_rota {
                self.rota.wake_again(visit.id, || slot.space.demand(slot.appetite), now.mono);
            } else if visit.has_work {
                slot.in_rota = true;
                self.rota.join(visit.id, slot.space.demand(slot.appetite), now.mono);
            }
            self.account_with(visit.id, at);
        }
        self.visits = visits;
    }

    /// Work for other threads. Each must come back through [`Self::on_errand`], in any order.
    pub fn take_errands(&mut self) -> Vec<Errand> {
        std::mem::take(&mut self.cx.errands)
    }

    pub fn on_errand(&mut self, now: Now, done: DoneErrand) {
        self.cx.now = now.mono;
        self.cx.errands_away -= 1;
        self.wake(done.sender, |space, cx| space.on_errand(cx, done));
    }

    /// For a node that is about to stop. A space waits for its last report, which too many later ones would outdate.
    /// True once all have been answered.
    pub fn report_usage(&mut self) -> bool {
        let reports = self.cx.caller.unanswered().filter(|(_, (id, _))| *id == NO_SPACE);
        let waiting = HashSet::from_iter(reports.map(|(space, _)| space.clone()));
        for id in Vec::from_iter(self.slots.iter().map(|(id, _)| id)) {
            if let Some(slot) = self.slots.get_mut(id).filter(|slot| !waiting.contains(slot.space.name())) {
                slot.space.report_usage(&mut self.cx);
            }
        }
        self.cx.caller.unanswered().all(|(_, (id, _))| *id != NO_SPACE)
    }

    /// Adds the code that has run here, each once, and up to `most_docs` documents in all. Earlier spaces get theirs first.
    pub fn describe(&self, sets: &mut [WorkingSet], mut most_docs: usize) {
        let mut seen = HashSet::default();
        for set in sets {
            let Some(slot) = self.ids.get(&set.space).and_then(|id| self.slots.get(*id)) else { continue };
            let docs = (DOCS_PER_COMMIT * (set.activity as usize + 1)).min(most_docs / 4);
            let is_news = |hash: &_| seen.insert(*hash) && self.engine.runner.known_code(hash).is_some();
            slot.space.view().describe(set, docs, is_news);
            most_docs -= set.docs.len();
        }
    }

    pub fn on_map(&mut self, change: &MapChange) {
        self.cx.cluster_version = change.cluster_version.unwrap_or(self.cx.cluster_version);
        if change.replaces_routes {
            self.cx.caller.forget_routes();
        }
        change.routes.iter().for_each(|route| self.learn(route));
        if let Some(settings) = &change.settings {
            self.cx.expect_releases(settings, |hash| self.engine.runner.known_code(hash).is_some());
        }
    }

    pub fn learn(&mut self, route: &Route) {
        self.cx.caller.learn(route);
    }

    pub fn on_unreachable(&mut self, now: Now, node: NodeId) {
        self.cx.now = now.mono;
        self.cx.caller.on_unreachable(now.mono, node);
        self.hand_out_answers();
    }

    /// The node's nudges may wait behind the answers to loads, so the spaces that await those answer unasked.
    pub fn on_clogged(&mut self, now: Now, node: NodeId) {
        let caller = &mut self.cx.caller;
        caller.on_clogged(now.mono, node);
        let calls = caller.unanswered().filter(|(space, (_, purpose))| {
            matches!(purpose, Purpose::Load(_) | Purpose::Build(_))
                && caller.leader(space.space_hash()) == Some(node)
        });
        for id in BTreeSet::from_iter(calls.map(|(_, (id, _))| *id)) {
            let Some(slot) = self.slots.get_mut(id).filter(|slot| now.mono >= slot.next_sign_at) else {
                continue;
            };
            slot.next_sign_at = now.mono + SIGNS_EVERY;
            self.cx
                .send(node, Message::Alive { space: slot.space.name().clone(), epoch: slot.space.epoch() });
        }
    }

    pub fn tick(&mut self, now: Now) {
        self.cx.set_time(now);
        if std::mem::take(&mut self.has_orphans) {
            self.cx.caller.retain(|(id, _)| *id == NO_SPACE || self.slots.get(*id).is_some());
        }
        self.cx.caller.tick(now.mono);
        self.hand_out_answers();
        let is_due = |(at, _): &(Millis, _)| *at <= now.mono;
        let due = std::iter::from_fn(|| {
            self.timers.first().is_some_and(is_due).then(|| self.timers.pop_first())?
        });
        for (_, id) in Vec::from_iter(due) {
            self.slots.get_mut(id).expect("a closed space has no timer").timer = None;
            self.wake(id, Space::on_timer);
        }
        if let Some(wait) = self.cx.waits.tick(now.mono) {
            self.cx.stats.queue_wait = wait;
        }
        self.rota.tick(now.mono);
        self.short_evictions = 0;
    }

    /// Does a bounded amount of work for the space that is next in the rota. False if there was nothing to do.
    pub fn work(&mut self, now: Now) -> bool {
        self.cx.set_time(now);
        self.has_new_work = false;
        let Some(id) = self.rota.next(now.mono) else { return self.cx.litter.pop().is_some() };
        if let Some(slot) = self.slots.get_mut(id) {
            trail::follow(slot.space.name());
            slot.space.trade(&mut self.spares[0], Trade::Borrow);
            let (left, runs_took) = slot.take_stint(&mut self.cx, &mut self.engine);
            slot.in_rota = left != Left::Nothing;
            self.rota.charge(runs_took);
            if slot.in_rota {
                self.rota.join(id, slot.space.demand(slot.appetite), self.cx.now);
            }
            self.account(id);
        }
        true
    }

    /// Whether a flush has given it work.
    pub fn has_new_work(&self) -> bool {
        self.has_new_work
    }

    /// Whether the next stint is due however late the round is.
    pub fn is_owed_time(&self) -> bool {
        self.rota.is_owed_time()
    }

    /// Batches loads and deliveries, and gives the messages to send.
    pub fn flush(&mut self, now: Now) -> impl Iterator<Item = (NodeId, Message)> + '_ {
        self.cx.now = now.mono;
        self.cx.litter.pop();
        self.hand_out_grants();
        self.evict();
        while let Some((id, batch)) = self.cx.large_loads.next(now.mono) {
            if let Some(slot) = self.slots.get(id) {
                slot.space.view().ask_for_batch(&mut self.cx, batch);
            }
        }
        for id in std::mem::take(&mut self.to_flush) {
            let Some(slot) = self.slots.get_mut(id) else { continue };
            slot.space.flush(&mut self.cx);
            self.account(id);
            // What the caps held back goes when one of the space's own calls has been answered.
            self.slots.get_mut(id).into_iter().for_each(|slot| slot.to_flush = false);
        }
        self.cx.caller.outgoing.drain(..)
    }

    /// When a tick next has something to do, if ever.
    pub fn next_tick(&self) -> Option<Millis> {
        let tidies_up = self.short_evictions > 0
            || self.has_orphans && self.cx.caller.in_flight() > 0
            || self.cx.bell.has_claims();
        let timer = self.timers.first().map(|&(at, _)| at);
        [
            tidies_up.then_some(self.cx.now),
            self.cx.caller.next_tick(),
            timer,
            self.cx.large_loads.next_timer(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Whether it holds no space and awaits nothing.
    pub fn is_idle(&self) -> bool {
        self.slots.is_empty() && self.cx.caller.in_flight() == 0
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.ids.len(), self.slots.len());
        self.slots.iter().for_each(|(_, slot)| slot.space.check_invariants());
    }

    /// How long the oldest of the quick spaces has waited for the thread.
    pub fn longest_wait(&self) -> Millis {
        self.rota.longest_wait(self.cx.now)
    }

    pub fn stats(&self) -> Stats {
        let queue_wait = self.cx.stats.queue_wait.max(self.longest_wait());
        let (spaces, cache_bytes) = (self.slots.len() as u64, self.cx.bytes_used() as u64);
        Stats { spaces, cache_bytes, queue_wait, ..self.cx.stats }
    }

    /// The space that a message is for, opened if the epoch is new. `None` if the lease is not ours.
    fn leased(&mut self, name: &Name, holder: BootId, epoch: Epoch) -> Option<SpaceId> {
        if holder != self.cx.config.boot {
            return None;
        }
        trail::follow(name);
        if let Some(&id) = Needed::BySpace.get(&self.ids, name) {
            let slot = self.slots.get_mut(id).expect("a space with an id is open");
            Needed::BySpace.note(slot);
            let held = slot.space.epoch();
            if epoch.leadership != held.leadership {
                // After a rollback the newer lease may have the lower number, so only the store can tell.
                if slot.successor.replace(epoch) != Some(epoch) {
                    self.wake(id, Space::check_lease);
                }
                return None;
            } else if epoch.number <= held.number {
                return (epoch == held).then_some(id);
            } else {
                mark!("a holder is granted its own space anew");
            }
            self.close(id);
        }
        Some(self.open(name.clone(), epoch, Start::default()))
    }

    fn open(&mut self, name: Name, epoch: Epoch, start: Start) -> SpaceId {
        self.cx.stats.spaces_opened += 1;
        let id = self.slots.add(|id| {
            Box::new(Slot {
                space: Space::new(id, name.clone(), epoch, start, &self.cx),
                levels: Levels::default(),
                timer: None,
                in_rota: false,
                appetite: Appetite::default(),
                to_flush: false,
                next_sign_at: 0,
                successor: None,
            })
        });
        self.ids.insert(name, id);
        id
    }

    fn close(&mut self, id: SpaceId) {
        let slot = self.slots.remove(id).expect("only an open space is closed");
        self.ids.remove(slot.space.name());

        self.has_orphans = true;
        if let Some(at) = slot.timer {
            self.timers.remove(&(at, id));
        }
        Levels::default().replace(slot.levels, &mut self.cx);
        for run in slot.space.close(&mut self.cx) {
            self.engine.take(run);
        }
    }

    fn hand_out_answers(&mut self) {
        while let Some(((id, purpose), result)) = self.cx.caller.finished.pop() {
            let Purpose::Library(hash) = purpose else {
                self.wake(id, |space, cx| space.on_answer(cx, purpose, result));
                continue;
            };
            let (loaded, waiters) = self.cx.on_library(hash, result);
            for (id, asked) in waiters {
                self.wake(id, |space, cx| space.on_shared_code(cx, hash, loaded.clone(), asked));
            }
        }
    }

    fn wake_for_client(&mut self, id: SpaceId, tell: impl FnOnce(&mut Space, &mut Context)) {
        self.wake(id, |space, cx| {
            space.note_client();
            tell(space, cx);
        });
    }

    fn hand_out_grants(&mut self) {
        while self.cx.bell.has_claims() {
            self.cx.config.budget.serve();
            let spaces = self.cx.bell.take_tokens();
            if spaces.is_empty() {
                return;
            }
            spaces.into_iter().for_each(|id| self.wake(id, Space::on_grants));
            self.has_new_work = true;
        }
    }

    /// Tells a space something, and gives it a stint.
    fn wake(&mut self, id: SpaceId, tell: impl FnOnce(&mut Space, &mut Context)) {
        let Some(slot) = self.slots.get_mut(id) else { return };
        trail::follow(slot.space.name());
        slot.space.trade(&mut self.spares[0], Trade::Borrow);
        tell(&mut slot.space, &mut self.cx);
        if slot.in_rota {
            self.rota.wake_again(id, || slot.space.demand(slot.appetite), self.cx.now);
        } else if slot.space.view().is_open() {
            slot.in_rota = true;
            self.rota.wake(id, slot.space.demand(slot.appetite), self.cx.now);
        }
        self.account(id);
    }

    /// Takes note of all that a space's last step changed.
    fn account(&mut self, id: SpaceId) {
        self.account_with(id, 0);
    }

    /// For a space that has borrowed this one of the spares.
    fn account_with(&mut self, id: SpaceId, spare: usize) {
        let slot = self.slots.get_mut(id).expect("the space has just been used");
        slot.space.end_dropped_runs(&mut self.engine);
        slot.space.give_back_needless_grants();
        slot.space.trade(&mut self.spares[spare], Trade::GiveBack);
        let levels = slot.space.levels();
        levels.replace(std::mem::replace(&mut slot.levels, levels), &mut self.cx);
        if slot.space.has_output() && !std::mem::replace(&mut slot.to_flush, true) {
            self.to_flush.push(id);
        }
        let at = slot.space.next_timer(&self.cx);
        if slot.timer.is_none_or(|set| at < set) {
            if let Some(set) = slot.timer.replace(at) {
                self.timers.remove(&(set, id));
            }
            self.timers.insert((at, id));
        }
        if let Some(ending) = slot.space.ending() {
            let (name, held, successor) = (slot.space.name().clone(), slot.space.epoch(), slot.successor);
            self.close(id);
            let next = match ending {
                Ending::Reopen(start) => Some((held, start)),
                Ending::LeaseOver => successor.map(|epoch| (epoch, Start::default())),
            };
            if let Some((epoch, start)) = next {
                let id = self.open(name, epoch, start);
                self.account(id);
            }
        }
    }

    /// One clock hand goes round the cells of all spaces.
    ///
    /// What cannot be freed may fill the budget by itself. To empty the cache again and again would then save little, and
    /// slow the very work whose end frees memory (thrashing). So while work waits, the cache may add an eighth to it.
    fn evict(&mut self) {
        let has_waiting_work = self.cx.stats.parked_events + self.cx.stats.loads_in_flight > 0;
        let has_freed_much = std::mem::take(&mut self.cx.has_freed_much);
        self.floor.take_if(|(_, until)| self.cx.now >= *until || !has_waiting_work || has_freed_much);
        let floor = self.floor.map_or(0, |(floor, _)| floor);
        self.cx.spared_bytes = floor / 8;
        let goal = self.cx.config.memory_budget.max(floor + self.cx.spared_bytes);
        let mut visits = EVICTION_VISITS;
        while visits > 0 && self.short_evictions < EVICTION_ROUNDS {
            let excess = self.cx.bytes_used().saturating_sub(goal);
            if excess == 0 || self.slots.is_empty() {
                self.swept_in_vain = 0;
                return;
            }
            // The first time round only takes away second chances.
            if self.swept_in_vain >= 2 * self.slots.len() {
                mark!("what cannot be evicted fills the budget");
                self.floor = Some((self.cx.bytes_used(), self.cx.now + FLOOR_HOLDS_FOR));
                self.swept_in_vain = 0;
                self.short_evictions += EVICTION_ROUNDS;
                return;
            }
            let Some((place, id)) = self.slots.first_from(self.hand) else {
                self.hand = 0;
                continue;
            };
            // Freeing a little more than needed keeps a full cache from being swept at every flush.
            let wanted = excess + goal / 256;
            let slot = self.slots.get_mut(id).expect("it has just been found");
            let finished = slot.space.evict(&mut self.cx, wanted, &mut visits);
            self.hand = place + usize::from(finished);
            if slot.space.can_work(&self.cx) && !std::mem::replace(&mut slot.in_rota, true) {
                self.rota.join(id, slot.space.demand(slot.appetite), self.cx.now);
                // The thread may be about to sleep, until its next tick.
                self.short_evictions = self.short_evictions.max(1);
            }
            self.account(id);
            self.swept_in_vain += usize::from(finished);
            self.short_evictions += u32::from(visits == 0);
        }
    }
}
