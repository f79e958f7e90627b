//! Drains the outboxes of a shard's spaces.
//!
//! A row leaves from memory as the log entry that wrote it commits, without waiting for earlier ones to be
//! acknowledged. That reads nothing. Whatever else befalls a pair of spaces, it *falls behind*: its rows stay in the
//! store, and once nothing of it is under way, `behind` sends them from there. So a target's mark is all that safety
//! rests on, and a row is deleted, by `trims`, only when the target has said that it has it. Pairs that a
//! target has `refused` take turns at asking it again.

mod behind;
mod refused;
mod trims;
mod unlisted;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tidewell_model::backlog::Waits;
use tidewell_model::outbox::{Acknowledgement, Delivery, Mark, OutboxRow, Parcel};
use tidewell_model::request::Response;
use tidewell_model::{HashMap, Millis, Name, backoff, mark};

use self::refused::{Door, Refused};
use self::trims::Trims;
use self::unlisted::Unlisted;
use super::{Shard, report};
use crate::courier::{Destination, Weight};
use crate::rules::Edit;
use crate::{Context, Courier};

const FIRST_RETRY: Millis = 10;
const MAX_RETRY: Millis = 1_000;
const STUCK_AFTER: Millis = 30_000;
const WAITS_TOLD: usize = 1_000;

/// A source and a target.
type Pair = (Name, Name);

/// A pair that has undelivered rows. If none is under way, it is in one of the drain's lines.
#[derive(Debug, Default)]
struct Flow {
    /// The rows up to this number are deleted, or among the trims.
    delivered: u64,
    /// The last that has been put into a delivery.
    sent: u64,
    /// Deliveries, fresh ones included.
    under_way: u32,
    is_behind: bool,
    /// Tries in a row in which the target took nothing, and when the first of them ended.
    failures: u32,
    failing_since: Option<Millis>,
    /// What the target last answered, if it fell short.
    mark: Option<Mark>,
    /// What it asks with while it fails, if its first row is large.
    knock: Option<Box<Delivery>>,
    /// The target has asked for that row.
    is_welcome: bool,
    /// Where among the fresh deliveries its last was put, and its weight. It may have been sent since.
    fresh: (usize, usize),
}

#[derive(Debug, Default)]
pub(super) struct Drain {
    /// Each stored row is in a flow, among the trims, or of an unlisted space.
    flows: HashMap<Pair, Flow>,
    pub trims: Trims,
    pub unlisted: Unlisted,
    /// What has been written since the last dispatch.
    fresh: Vec<Delivery>,
    /// The flows that are behind wait for their time, and then for room.
    resting: BTreeSet<(Millis, Pair)>,
    refused: Refused,
    ready: BTreeMap<Destination, VecDeque<Pair>>,
    /// By since when they have been failing, until they are stuck.
    failing: BTreeSet<(Millis, Pair)>,
    /// Those that have been failing for long: their targets, by source.
    pub stuck: BTreeMap<Name, BTreeSet<Name>>,
}

impl Drain {
    pub fn on_written(&mut self, pair: Pair, rows: Vec<OutboxRow>) {
        if self.unlisted.has(&pair.0) {
            self.discover(pair.clone());
        }
        let Some(delivered) = rows.first().map(|row| row.follows().number) else { return };
        let flow =
            self.flows.entry(pair.clone()).or_insert(Flow { delivered, sent: delivered, ..Flow::default() });
        // Format 1 left gaps, which no acknowledgement may span.
        flow.is_behind |= flow.sent != delivered;
        if flow.is_behind {
            return;
        }
        flow.sent += rows.len() as u64;
        let (source, target) = pair;
        for row in rows {
            let (index, weight) = flow.fresh;
            let is_own = |it: &Delivery| it.target == target && it.source == source;
            if weight >= Delivery::FULL_WEIGHT || !self.fresh.get(index).is_some_and(is_own) {
                (flow.fresh, flow.under_way) = ((self.fresh.len(), 0), flow.under_way + 1);
                let (source, target, rows) = (source.clone(), target.clone(), Vec::with_capacity(1));
                self.fresh.push(Delivery { source, target, after: row.follows(), rows });
            }
            flow.fresh.1 += row.weight();
            self.fresh[flow.fresh.0].rows.push(row);
        }
    }

    /// A way to ask whether the space may have undelivered rows for itself, and the trims that may go along.
    pub fn for_an_edit_of<'a>(&'a mut self, space: &'a Name) -> (impl Fn() -> bool + 'a, &'a mut Trims) {
        let Self { unlisted, flows, trims, .. } = self;
        (move || unlisted.has(space) || flows.contains_key(&(space.clone(), space.clone())), trims)
    }

    /// The store has rows for the pair.
    fn discover(&mut self, pair: Pair) {
        let flow = self.flows.entry(pair).or_insert_with_key(|pair| {
            self.resting.insert((0, pair.clone()));
            Flow { is_behind: true, ..Flow::default() }
        });
        // They may be others than before.
        flow.knock = None;
    }

    fn flow(&mut self, pair: &Pair) -> &mut Flow {
        self.flows.get_mut(pair).expect("a flow is kept while it is under way or in line")
    }

    /// One of the pair's deliveries has ended, at `failed_at` if it got nowhere.
    fn land(&mut self, pair: Pair, fell_short: bool, failed_at: Option<Millis>) {
        self.land_at(None, pair, fell_short, failed_at);
    }

    fn land_at(&mut self, door: Option<Door>, pair: Pair, fell_short: bool, failed_at: Option<Millis>) {
        let flow = self.flow(&pair);
        flow.under_way -= 1;
        flow.is_behind |= fell_short;
        if flow.under_way > 0 {
            return;
        }
        if !flow.is_behind {
            return self.forget(&pair);
        }
        let Some(now) = failed_at else {
            (flow.failures, flow.knock) = (0, None);
            let since = flow.failing_since.take();
            self.unstick(&pair, since);
            self.resting.insert((0, pair));
            return;
        };
        flow.failures += 1;
        let due = now + backoff(FIRST_RETRY, MAX_RETRY, flow.failures);
        if flow.failing_since.is_none() {
            flow.failing_since = Some(now);
            self.failing.insert((now, pair.clone()));
        }
        match door {
            Some(door) => self.refused.join(door, pair.0, due),
            None => _ = self.resting.insert((due, pair)),
        }
    }

    fn forget(&mut self, pair: &Pair) {
        let since = self.flows.remove(pair).and_then(|flow| flow.failing_since);
        self.unstick(pair, since);
    }

    fn find_stuck(&mut self, now: Millis) {
        while self.failing.first().is_some_and(|(since, _)| now >= since + STUCK_AFTER) {
            let (_, (source, target)) = self.failing.pop_first().expect("it was just seen");
            self.stuck.entry(source).or_default().insert(target);
        }
    }

    fn unstick(&mut self, pair @ (source, target): &Pair, failing_since: Option<Millis>) {
        let Some(since) = failing_since else { return };
        self.failing.remove(&(since, pair.clone()));
        if self.stuck.get_mut(source).is_some_and(|targets| targets.remove(target) && targets.is_empty()) {
            self.stuck.remove(source);
        }
    }

    pub fn has_deadline_by(&self, time: Millis) -> bool {
        self.has_backlog(time) || self.trims.first_due().is_some_and(|due| due <= time)
    }

    fn has_backlog(&self, now: Millis) -> bool {
        !self.ready.is_empty()
            || self.resting.first().is_some_and(|(due, _)| *due <= now)
            || self.refused.is_due(now)
            || self.unlisted.first_due(now).is_some()
    }

    /// One that may have undelivered rows.
    pub fn any_source(&self) -> Option<&Name> {
        self.flows.keys().map(|(source, _)| source).min().or(self.unlisted.any())
    }

    pub fn waits_of(&self, space: &Name) -> Waits {
        let failing = self.flows.iter().filter(|((source, _), flow)| source == space && flow.failures > 0);
        let failing = BTreeMap::from_iter(failing.map(|((_, target), flow)| (target, flow.failures)));
        let targets = failing.into_iter().take(WAITS_TOLD).map(|(target, failures)| {
            (target.clone(), format!("another try, after {failures} in which it took nothing"))
        });
        Waits { targets: targets.collect(), ..Waits::default() }
    }
}

impl Shard {
    pub fn has_fresh_effects(&self) -> bool {
        !self.drain.fresh.is_empty()
    }

    /// Otherwise [`Self::send_backlog`] has nothing to do.
    pub fn has_backlog_of_effects(&self, now: Millis) -> bool {
        self.drain.has_backlog(now)
    }

    /// Hands over the rows that have been written since the last time. It is best called just before they are sealed.
    pub fn dispatch(&mut self, context: &mut Context<'_>, courier: &mut Courier) {
        self.trim_in_company(context);
        if self.drain.fresh.is_empty() {
            return;
        }
        let (mut leaving, mut weights) = (std::mem::take(&mut self.drain.fresh), HashMap::default());
        leaving.retain(|delivery| {
            let destination = courier.destination(&delivery.target);
            let (weight, own): (&mut Weight, _) =
                (weights.entry(destination).or_default(), Weight::of(delivery));
            let has_room = courier.has_room(destination, *weight, own.is_light());
            if has_room {
                weight.add(own);
            } else {
                mark!("effects find no room on their way to a shard");
                self.drain.land((delivery.source.clone(), delivery.target.clone()), true, None);
            }
            has_room
        });
        courier.send(context.now.mono, leaving);
    }

    pub fn on_acknowledged(&mut self, now: Millis, delivery: Delivery, acknowledgement: Acknowledgement) {
        let Delivery { after, rows, .. } = &delivery;
        let pair = (delivery.source.clone(), delivery.target.clone());
        let flow = self.drain.flow(&pair);
        let has_effects = rows.last().is_some_and(|row| !row.place.is_filler());
        let is_full = |mark: &Mark| mark.head() == *after;
        let is_let_in = match &acknowledgement {
            Acknowledgement::Short(mark) => !is_full(mark),
            other => *other == Acknowledgement::Taken,
        };
        let reopened = (is_let_in && flow.failures > 0).then(|| Door::of(&delivery)).flatten();
        match acknowledgement {
            Acknowledgement::Taken if !has_effects => self.drain.land(pair, true, Some(now)),
            Acknowledgement::Taken => {
                let last = rows.last().map_or(0, |row| row.place.number).max(flow.delivered);
                let numbers = std::mem::replace(&mut flow.delivered, last) + 1..last + 1;
                flow.mark = None;
                self.counters.effects_delivered += numbers.end - numbers.start;
                self.drain.trims.add(&pair.0, (pair.1.clone(), numbers), now);
                self.drain.land(pair, false, None);
            }
            Acknowledgement::Short(mark) => {
                mark!("a target takes less than it was sent");
                let door = Door::of(&delivery).filter(|_| is_full(&mark));
                let has_failed = is_full(&mark) || mark.is_lost() || !has_effects;
                flow.mark = Some(mark);
                self.drain.land_at(door, pair, true, has_failed.then_some(now));
            }
            Acknowledgement::Elsewhere | Acknowledgement::Failed => {
                mark!("a delivery gets nowhere");
                self.drain.land_at(Door::of(&delivery), pair, true, Some(now));
            }
            // It is still failing until the row is taken.
            Acknowledgement::Welcome => {
                mark!("a knock is answered");
                (flow.under_way, flow.is_welcome) = (0, true);
                self.drain.resting.insert((0, pair));
            }
        }
        if let Some(door) = reopened {
            let Drain { resting, refused, .. } = &mut self.drain;
            resting.extend(refused.followers(&door, now).map(|pair| (0, pair)));
        }
    }

    /// The target's side.
    pub(super) fn take_deliveries(&mut self, context: &mut Context<'_>, all: Arc<Vec<Delivery>>) -> Response {
        let all = Arc::unwrap_or_clone(all).into_iter();
        let acknowledgements = all.map(|delivery| self.take_delivery(context, delivery)).collect();
        Response::Delivered { acknowledgements, lanes: (self.config.node, self.config.lane.count) }
    }

    fn take_delivery(&mut self, context: &mut Context<'_>, delivery: Delivery) -> Acknowledgement {
        let Delivery { source, target, after, mut rows } = delivery;
        let (hash, last) = (target.space_hash(), rows.last().map(|row| row.place));
        if !self.range.contains(hash) || !self.config.lane.has(hash) {
            return Acknowledgement::Elsewhere;
        }
        if let [OutboxRow { parcel: Parcel::Knock(program), .. }] = &rows[..] {
            let hear = |edit: &mut Edit<'_>| edit.inbox().hear_knock(&source, after, program.as_ref());
            return match self.bring_events(context, &target, hear) {
                Some(refusal) => refusal.map_or(Acknowledgement::Welcome, Acknowledgement::Short),
                None => self.fail_delivery(context, &source, &target),
            };
        }
        if let Err(problem) = self.welcome_letters(context, (&source, &target), &rows) {
            report(context, &target, problem);
            return Acknowledgement::Failed;
        }
        let brings_no_work = |row: &&OutboxRow| matches!(row.parcel, Parcel::Farewell(_) | Parcel::Inquiry);
        let notices = rows.iter().take_while(brings_no_work).count();
        // A restore may stay interrupted for days, and another space's deletion must not wait for that.
        let mark = if notices > 0 && self.life.restores().is_putting_back(&target) {
            rows.truncate(notices);
            let taken =
                self.edit_in_any_state(context, &target, |edit| edit.inbox().deliver(&source, after, rows));
            taken.map_err(|problem| report(context, &target, problem)).ok()
        } else {
            self.bring_events(context, &target, |edit| edit.inbox().deliver(&source, after, rows))
        };
        match mark {
            Some(mark) if last.is_some_and(|last| mark.covers(last)) => Acknowledgement::Taken,
            Some(mark) => Acknowledgement::Short(mark),
            None => self.fail_delivery(context, &source, &target),
        }
    }

    /// The reason may be that the mark cannot be read.
    fn fail_delivery(&mut self, context: &mut Context<'_>, source: &Name, target: &Name) -> Acknowledgement {
        let records = || format!("the record of effects from {source:?}").into();
        let is_read =
            self.read_outbox(context, target, records, |edit| edit.inbox().mark_of(source)).is_some();
        if !is_read && self.unreadable.has_lasted(target) {
            self.chore(context, target, |edit| {
                edit.quota().waive();
                edit.inbox().give_up_mark(source);
                Ok(())
            });
        }
        Acknowledgement::Failed
    }
}
