//! A node's watches of queries: the newest result of each, and what its space's holder has yet to be told.
//!
//! The watches of one tenant of a space are a *group*, which has one subscription at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};

use tidewell_model::feed::Holder;
use tidewell_model::load::Versioned;
use tidewell_model::request::QueryCall;
use tidewell_model::subscription::{
    Digest, Order, Pushed, QueryResult, Results, SubscriptionId, WINDOW_BYTES, WatchId, digest,
};
use tidewell_model::{ApiError, BootId, DocId, HashMap, Name, NodeId, Seq, Tenant, mark};
use tokio::sync::Notify;

use super::goals::Goals;
use super::hub::{Counts, overloaded};
use super::query_memory::{HeldResult, Need, QueryMemory, Usage};
use super::topic::{DocText, Entry, Update};
use crate::bounds::Bounds;

const WATCH_BYTES: usize = 1_024;
/// An order asks for watches that count for this much. The holder's thread does nothing else while it takes one.
const ORDER_BYTES: usize = 1 << 20;

pub type GroupId = (Name, Tenant);

/// A result that its watcher may not have been sent.
struct Unsent {
    text: DocText,
    digest: Digest,
    /// The same for all watches that share the text.
    number: u64,
    /// The hub's number when it came, or the first that it has replaced.
    since: u64,
}

struct Watch {
    space: Name,
    /// That of its group, while it is in one.
    tenant: Option<Tenant>,
    call: QueryCall,
    /// Of the newest result.
    seq: Seq,
    unsent: Option<Unsent>,
    /// The newest was dropped for room, and is asked for again once the watcher is ready.
    has_lost_result: bool,
    /// Of the last update.
    told: Option<(Seq, Digest)>,
    goals: Goals,
    /// While it is among its group's `asking`, the hub's number when it last had a reason to be.
    asks_since: Option<u64>,
    ending: Option<ApiError>,
    waker: Option<Waker>,
}

struct Subscription {
    id: SubscriptionId,
    holder: Holder,
    orders: u64,
    received: Option<Pushed>,
    acknowledged: u64,
}

#[derive(Default)]
struct Group {
    watches: BTreeSet<WatchId>,
    /// Those that are to be in an order, each with the hub's number at the time.
    asking: VecDeque<(u64, WatchId)>,
    ended: Vec<WatchId>,
    subscription: Option<Subscription>,
    /// The hub's number when the last one broke.
    broken_at: u64,
    nudge: Arc<Notify>,
}

#[derive(Default)]
pub struct QueryHub {
    /// Numbers watches, subscriptions and moments, so that later ones have higher numbers.
    last_number: u64,
    watches: HashMap<WatchId, Watch>,
    groups: BTreeMap<GroupId, Group>,
    subscriptions: BTreeMap<SubscriptionId, GroupId>,
    memory: QueryMemory,
    new_groups: Vec<(GroupId, Arc<Notify>)>,
    upkeep: Option<Waker>,
    pub counts: Counts,
}

impl Watch {
    fn bytes(&self) -> usize {
        WATCH_BYTES + self.call.args.as_bytes().len()
    }

    fn usage(&self) -> Usage {
        let held = |it: &Unsent| HeldResult { number: it.number, bytes: it.text.len(), since: it.since };
        Usage { bytes: self.bytes(), result: self.unsent.as_ref().map(held) }
    }

    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl Subscription {
    /// Whether all has arrived that the holder had pushed by then.
    fn has_received(&mut self, pushed: Pushed) -> bool {
        let received = self.received.get_or_insert(Pushed { bytes: 0, ..pushed });
        received.since == pushed.since && received.bytes >= pushed.bytes
    }
}

impl QueryHub {
    pub fn within(bounds: Bounds) -> Self {
        Self { memory: QueryMemory::within(bounds), ..Self::default() }
    }

    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn watch(&mut self, id: WatchId) -> &mut Watch {
        self.watches.get_mut(&id).expect("a watch lasts as long as its watcher")
    }

    fn group(&mut self, id: &GroupId) -> &mut Group {
        self.groups.get_mut(id).expect("a group outlives its watches and its subscriber")
    }

    pub fn take_new_group(&mut self, waker: &Waker) -> Option<(GroupId, Arc<Notify>)> {
        self.upkeep = Some(waker.clone());
        self.new_groups.pop()
    }

    /// Drops the results that have waited the longest. False if that is not enough.
    fn make_room(&mut self, space: &Name, need: Need) -> bool {
        while !self.memory.has_room(space, need) {
            let Some(id) = self.memory.slowest(space, need) else { return false };
            self.set_unsent(id, None);
            self.watch(id).has_lost_result = true;
        }
        true
    }

    fn account(&mut self, space: &Name, id: WatchId, before: Usage, after: Usage) {
        self.memory.replace(space, id, before, after);
        self.counts.bytes = self.memory.bytes;
    }

    fn set_unsent(&mut self, id: WatchId, unsent: Option<Unsent>) {
        let watch = self.watch(id);
        let before = watch.usage();
        (watch.unsent, watch.has_lost_result) = (unsent, false);
        let (space, after) = (watch.space.clone(), watch.usage());
        self.account(&space, id, before, after);
    }

    /// The watch gets nothing until it is admitted.
    pub fn add(&mut self, space: &Name, call: QueryCall) -> Result<WatchId, ApiError> {
        if !self.make_room(space, Need::Watch) {
            return Err(overloaded());
        }
        let watch = Watch {
            space: space.clone(),
            tenant: None,
            call,
            seq: 0,
            unsent: None,
            has_lost_result: false,
            told: None,
            goals: Goals::default(),
            asks_since: None,
            ending: None,
            waker: None,
        };
        let id = self.next_number();
        self.account(space, id, Usage::default(), watch.usage());
        self.watches.insert(id, watch);
        self.counts.watchers += 1;
        Ok(id)
    }

    pub fn admit(&mut self, id: WatchId, tenant: Tenant) {
        self.watch(id).tenant = Some(tenant);
        let group = (self.watch(id).space.clone(), tenant);
        let group = self.groups.entry(group).or_insert_with_key(|id| {
            let group = Group::default();
            self.new_groups.push((id.clone(), group.nudge.clone()));
            self.upkeep.take().into_iter().for_each(Waker::wake);
            group
        });
        group.watches.insert(id);
        self.ask(id);
    }

    fn ask(&mut self, id: WatchId) {
        let (number, watch) = (self.next_number(), self.watch(id));
        if let Some(tenant) = watch.tenant
            && watch.asks_since.replace(number).is_none()
        {
            let space = watch.space.clone();
            let group = self.group(&(space, tenant));
            group.asking.push_back((number, id));
            group.nudge.notify_one();
        }
    }

    fn leave_group(&mut self, id: WatchId) {
        let watch = self.watch(id);
        if let Some(group) = watch.tenant.take().map(|tenant| (watch.space.clone(), tenant)) {
            let group = self.group(&group);
            group.watches.remove(&id);
            group.ended.extend(group.subscription.is_some().then_some(id));
            group.nudge.notify_one();
        }
    }

    pub fn remove(&mut self, id: WatchId) {
        self.leave_group(id);
        let watch = self.watches.remove(&id).expect("a watch is removed once");
        self.account(&watch.space, id, watch.usage(), Usage::default());
        self.counts.watchers -= 1;
    }

    fn end(&mut self, id: WatchId, error: ApiError) {
        self.leave_group(id);
        self.watch(id).ending = Some(error);
        self.watch(id).wake();
    }

    /// With `only_new`, just those that have had no result yet.
    pub fn end_watches(&mut self, group: &GroupId, error: &ApiError, only_new: bool) {
        for id in self.group(group).watches.clone() {
            if !only_new || self.watch(id).seq == 0 {
                self.end(id, error.clone());
            }
        }
    }

    pub fn reach(&mut self, id: WatchId, seq: Seq) {
        let watch = self.watch(id);
        watch.goals.add(watch.told.map_or(0, |it| it.0), seq);
        if watch.seq < seq { self.ask(id) } else { watch.wake() }
    }

    /// The watch's next update, which it stays until [`Self::on_told`].
    pub fn poll(&mut self, id: WatchId, waker: &Waker) -> Poll<Result<(Update, Digest), ApiError>> {
        let Watch { unsent, told, has_lost_result, .. } = self.watch(id);
        if *has_lost_result {
            self.ask(id);
        } else if unsent.as_ref().is_some_and(|new| told.is_some_and(|(_, digest)| digest == new.digest)) {
            self.set_unsent(id, None);
        }
        let watch = self.watch(id);
        Poll::Ready(match (&watch.unsent, watch.told, &watch.ending) {
            (Some(new), ..) => {
                Ok((Update { seq: watch.seq, reset: true, docs: [new.text.clone()].into() }, new.digest))
            }
            (.., Some(error)) => Err(error.clone()),
            (_, Some((told, digest)), _)
                if watch.goals.want_update(told, watch.seq) && !watch.has_lost_result =>
            {
                Ok((Update::unchanged(watch.seq), digest))
            }
            _ => {
                watch.waker = Some(waker.clone());
                return Poll::Pending;
            }
        })
    }

    pub fn on_told(&mut self, id: WatchId, seq: Seq, digest: Digest) {
        self.watch(id).told = Some((seq, digest));
    }

    pub fn on_results(&mut self, push: Results) {
        let Some(group) = self.subscriptions.get(&push.subscription).cloned() else { return };
        self.counts.pushes += 1;
        let Group { subscription: Some(subscription), nudge, .. } = self.group(&group) else {
            unreachable!("only a group's present subscription is listed")
        };
        let is_unbroken = subscription.has_received(push.after);
        if is_unbroken && subscription.received != Some(push.after) {
            return;
        }
        let bytes = push.after.bytes + push.bytes;
        let is_same = subscription.received.replace(Pushed { bytes, ..push.after }).map(|it| it.since)
            == Some(push.after.since);
        if bytes >= subscription.acknowledged + WINDOW_BYTES / 4 {
            nudge.notify_one();
        }
        // They are newer than all before them, also if some of those are missing.
        push.results.iter().filter(|_| is_same).for_each(|(result, watches)| self.give(result, watches));
        if !is_unbroken {
            mark!("a push of results shows that an earlier one is missing");
        }
        if !is_unbroken || push.is_last {
            self.break_subscription(&group);
        }
    }

    fn give(&mut self, result: &QueryResult, watches: &[WatchId]) {
        let (mut rendered, number) = (None, self.next_number());
        for &id in watches {
            let Some(watch) = self.watches.get(&id).filter(|it| it.tenant.is_some()) else { continue };
            match &result.outcome {
                Err(error) => self.end(id, error.clone()),
                Ok(outcome) => {
                    let (text, digest) = rendered.get_or_insert_with(|| {
                        let QueryCall { program, name, .. } = &watch.call;
                        let id = DocId::new(&[program, "/", name].concat()).expect("two names make an id");
                        let found = Versioned { version: result.seq, value: outcome.clone() };
                        (Entry::new(&id, Some(&found)).text, digest(outcome))
                    });
                    let space = watch.space.clone();
                    let since =
                        watch.unsent.as_ref().map(|it| it.since).unwrap_or_else(|| self.next_number());
                    self.make_room(&space, Need::Result);
                    self.set_unsent(id, Some(Unsent { text: text.clone(), digest: *digest, number, since }));
                    self.watch(id).seq = result.seq;
                    self.watch(id).wake();
                }
            }
        }
    }

    /// The holder has said how much it had pushed as it took an order.
    pub fn on_ordered(&mut self, group: &GroupId, pushed: Pushed) {
        if self.group(group).subscription.as_mut().is_some_and(|it| !it.has_received(pushed)) {
            mark!("an order's answer shows that the last push is missing");
            self.break_subscription(group);
        }
    }

    pub fn on_unreachable(&mut self, node: NodeId) {
        let is_there = |group: &Group| group.subscription.as_ref().is_some_and(|it| it.holder.node == node);
        let broken = self.groups.iter().filter(|(_, group)| is_there(group)).map(|(id, _)| id.clone());
        Vec::from_iter(broken).iter().for_each(|group| self.break_subscription(group));
    }

    /// From now on it brings nothing, and all watches are asked for anew.
    pub fn break_subscription(&mut self, id: &GroupId) {
        let (number, group) = (self.next_number(), self.group(id));
        let Some(subscription) = group.subscription.take() else { return };
        (group.broken_at, group.ended) = (number, Vec::new());
        group.watches.clone().into_iter().for_each(|watch| self.ask(watch));
        self.subscriptions.remove(&subscription.id);
        self.counts.broken_channels += 1;
    }

    /// True if the group is gone, as it has no watch, and the holder knows.
    pub fn remove_if_done(&mut self, id: &GroupId) -> bool {
        let group = self.group(id);
        let is_done = group.watches.is_empty() && group.ended.is_empty();
        if is_done && let Some(subscription) = self.groups.remove(id).and_then(|group| group.subscription) {
            self.subscriptions.remove(&subscription.id);
        }
        is_done
    }

    /// The store has named the holder and its seq, after the hub's number was `asked_at`. That seq is new enough only for
    /// what happened here before. `None` if the store must be asked again.
    pub fn next_order(&mut self, id: &GroupId, boot: BootId, holder: Holder, asked_at: u64) -> Option<Order> {
        let has_moved = |it: &Subscription| Holder { seq: holder.seq, ..it.holder } != holder;
        if self.group(id).subscription.as_ref().is_some_and(has_moved) {
            mark!("the store names another holder than a subscription has");
            self.break_subscription(id);
        }
        let new = SubscriptionId { boot, number: self.next_number() };
        let group = self.groups.get_mut(id).filter(|group| group.broken_at < asked_at)?;
        let (mut asked, mut bytes) = (Vec::new(), 0);
        while let Some((_, id)) = group.asking.pop_front_if(|(it, _)| *it < asked_at && bytes < ORDER_BYTES) {
            let Some(watch) = self.watches.get_mut(&id).filter(|it| it.tenant.is_some()) else { continue };
            bytes += watch.bytes();
            asked.push((id, watch.call.clone()));
            match watch.asks_since.filter(|since| *since > asked_at) {
                Some(since) => group.asking.push_back((since, id)),
                None => watch.asks_since = None,
            }
        }
        if !group.asking.is_empty() {
            group.nudge.notify_one();
        }
        let subscription = group.subscription.get_or_insert_with(|| {
            self.subscriptions.insert(new, id.clone());
            Subscription { id: new, holder, orders: 0, received: None, acknowledged: 0 }
        });
        subscription.acknowledged = subscription.received.map_or(0, |it| it.bytes);
        subscription.orders += 1;
        Some(Order {
            space: id.0.clone(),
            holder,
            subscription: subscription.id,
            number: subscription.orders - 1,
            received: subscription.acknowledged,
            asked,
            ended: std::mem::take(&mut group.ended),
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::Json;

    use super::*;

    #[test]
    fn a_shared_result_counts_once_and_in_full_until_its_last_holder_drops_it() {
        let (mut hub, name) = (QueryHub::default(), Name::new("a").unwrap());
        let call =
            QueryCall { program: name.clone(), name: name.clone(), args: Json::NULL, user: "ada".into() };
        let watches = Vec::from_iter((0..10).map(|_| hub.add(&name, call.clone()).unwrap()));
        watches.iter().for_each(|&id| hub.admit(id, 0));
        hub.give(&QueryResult { seq: 1, outcome: Ok(Ok(Json::of(&"x".repeat(500_000)))) }, &watches);
        for id in watches {
            assert!((500_000..520_000).contains(&hub.counts.bytes), "{}", hub.counts.bytes);
            hub.remove(id);
        }
        assert_eq!(hub.counts.bytes, 0);
    }
}
