//! The gateways that watch a space's queries, and what each has yet to be told.
//!
//! A watch has at most one result waiting, so a slow gateway skips states and costs no more memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewell_model::message::CallId;
use tidewell_model::request::{QueryCall, Refusal, Response};
use tidewell_model::subscription::{
    Digest, Order, Pushed, QueryResult, Results, SubscriptionId, WINDOW_BYTES, WatchId, digest,
};
use tidewell_model::{ApiError, ErrorCode, Message, Millis, NodeId, Seq, User, mark};

use super::Watches;
use super::topics::Member;
use crate::context::Context;
use crate::ids::TopicId;
use crate::size::{MIB, Size};
use crate::view::View;

/// A gateway that has sent no order for this long is taken to be gone.
const LAPSES_AFTER: Millis = 5_000;
const PUSH_BYTES: usize = MIB;
/// For each watch in a push, and in the holder's tables.
const PUSHED_WATCH_BYTES: usize = 16;
const WATCH_BYTES: usize = 256;

struct Watcher {
    topic: TopicId,
    user: User,
    /// It takes no older result.
    min_seq: Seq,
    /// Of the last result that it was given since it asked.
    has: Option<Digest>,
}

struct Subscription {
    id: SubscriptionId,
    next_order: u64,
    /// The store's seq in the last order.
    seq: Seq,
    lapses_at: Millis,
    pushed: Pushed,
    received: u64,
    watchers: BTreeMap<WatchId, Watcher>,
    /// With each one's share of the result's size.
    unsent: BTreeMap<WatchId, (Arc<QueryResult>, usize)>,
    /// The keys of `unsent`, oldest first.
    line: VecDeque<WatchId>,
    unsent_bytes: usize,
}

#[derive(Default)]
pub struct Subscriptions(BTreeMap<NodeId, Subscription>);

fn size_of_result(result: &QueryResult) -> usize {
    result.outcome.as_ref().map_or_else(|error| error.message.len(), Size::size)
}

pub fn out_of_memory() -> ApiError {
    ApiError::new(ErrorCode::Overloaded, "the executor holds too much for watched queries")
}

impl Subscription {
    fn new(order: &Order, now: Millis) -> Self {
        Self {
            id: order.subscription,
            next_order: 0,
            seq: order.holder.seq,
            lapses_at: now,
            pushed: Pushed { since: now, bytes: 0 },
            received: 0,
            watchers: BTreeMap::new(),
            unsent: BTreeMap::new(),
            line: VecDeque::new(),
            unsent_bytes: 0,
        }
    }

    fn tell(&mut self, watch: WatchId, result: Arc<QueryResult>, share: usize) {
        self.unsent_bytes += share;
        match self.unsent.insert(watch, (result, share)) {
            Some((_, skipped)) => self.unsent_bytes -= skipped,
            None => self.line.push_back(watch),
        }
    }

    fn can_push(&self) -> bool {
        !self.line.is_empty() && self.pushed.bytes < self.received + WINDOW_BYTES
    }

    fn next_push(&mut self, is_last: bool) -> Message {
        let (mut results, mut bytes) = (Vec::<(Arc<QueryResult>, Vec<WatchId>)>::new(), 0);
        while let Some(watch) = self.line.pop_front_if(|_| bytes < PUSH_BYTES) {
            let (result, share) = self.unsent.remove(&watch).expect("a watch in line has a result");
            self.unsent_bytes -= share;
            bytes += PUSHED_WATCH_BYTES;
            match results.last_mut().filter(|(last, _)| Arc::ptr_eq(last, &result)) {
                Some((_, watches)) => watches.push(watch),
                None => {
                    bytes += size_of_result(&result);
                    results.push((result, vec![watch]));
                }
            }
        }
        let (after, bytes) = (self.pushed, bytes as u64);
        self.pushed.bytes += bytes;
        Message::Results(Box::new(Results { subscription: self.id, after, bytes, results, is_last }))
    }
}

impl Subscriptions {
    pub fn bytes(&self) -> usize {
        self.0.values().map(|it| (it.watchers.len() + it.line.len()) * WATCH_BYTES + it.unsent_bytes).sum()
    }

    pub(super) fn next_lapse(&self) -> Option<Millis> {
        self.0.values().map(|it| it.lapses_at).min()
    }

    fn of(&mut self, node: NodeId) -> &mut Subscription {
        self.0.get_mut(&node).expect("a watch ends with its subscription")
    }

    fn watcher(&mut self, (node, watch): Member) -> &mut Watcher {
        self.of(node).watchers.get_mut(&watch).expect("a watch leaves its topic as it ends")
    }
}

impl Watches {
    pub fn has_subscriptions(&self) -> bool {
        !self.subscriptions.0.is_empty()
    }

    pub fn has_pushes(&self) -> bool {
        self.subscriptions.0.values().any(Subscription::can_push)
    }

    pub fn push_results(&mut self, cx: &mut Context) {
        for (node, subscription) in &mut self.subscriptions.0 {
            while subscription.can_push() {
                cx.send(*node, subscription.next_push(false));
            }
        }
    }

    pub fn end_subscriptions_lapsed_by(&mut self, cx: &mut Context, time: Millis) {
        let lapsed = self.subscriptions.0.iter().filter(|(_, it)| it.lapses_at <= time);
        Vec::from_iter(lapsed.map(|(node, _)| *node))
            .into_iter()
            .for_each(|it| self.end_subscription(cx, it));
    }

    fn end_subscription(&mut self, cx: &mut Context, node: NodeId) {
        let Some(mut subscription) = self.subscriptions.0.remove(&node) else { return };
        cx.send(node, subscription.next_push(true));
        for (watch, watcher) in subscription.watchers {
            self.topics.leave(watcher.topic, (node, watch), cx.now);
        }
    }

    /// One that needs no new topic may go a little further, so that all watches find their way back to a new subscription.
    fn can_hold(&self, cx: &Context, call: &QueryCall) -> bool {
        let (used, budget) = (self.memory_used(cx), cx.config.watch_memory.bytes);
        used < budget || used < budget + budget / 5 && self.topics.has_one_for(call)
    }

    fn begin_watch(&mut self, cx: &Context, member: Member, call: QueryCall, min_seq: Seq) {
        let ((node, watch), user) = (member, call.user.clone());
        let before = self.subscriptions.of(node).watchers.get(&watch);
        let min_seq = before.map_or(min_seq, |it| it.min_seq.max(min_seq));
        if !self.end_watch(member, cx.now) && !self.can_hold(cx, &call) {
            let refusal = QueryResult { seq: 0, outcome: Err(out_of_memory()) };
            return self.subscriptions.of(node).tell(watch, Arc::new(refusal), 0);
        }
        let topic = self.topics.join(call, member, min_seq, cx.now);
        self.subscriptions.of(node).watchers.insert(watch, Watcher { topic, user, min_seq, has: None });
    }

    /// False if there was none.
    fn end_watch(&mut self, member @ (node, watch): Member, now: Millis) -> bool {
        let watcher = self.subscriptions.of(node).watchers.remove(&watch);
        watcher.map(|it| self.topics.leave(it.topic, member, now)).is_some()
    }

    /// Gives a committed result to those whom it is for, unless they have it.
    pub(super) fn publish(&mut self, now: Millis, topic: TopicId, result: QueryResult, is_personal: bool) {
        let is_another = |member, user: &User| self.subscriptions.watcher(member).user != *user;
        for member in self.topics.regroup(topic, is_personal, is_another) {
            let watcher = self.subscriptions.watcher(member);
            let call = QueryCall { user: watcher.user.clone(), ..self.topics.call_of(topic).clone() };
            self.topics.leave(watcher.topic, member, now);
            watcher.topic = self.topics.join(call, member, watcher.min_seq, now);
        }
        let (members, has) = (self.topics.members_of(topic), result.outcome.as_ref().ok().map(digest));
        let share = size_of_result(&result) / members.len().max(1);
        let result = Arc::new(result);
        for member @ (node, watch) in members {
            let watcher = self.subscriptions.watcher(member);
            if result.seq < watcher.min_seq || has.is_some() && watcher.has == has {
                continue;
            }
            // It may move to a topic whose run is away with an older snapshot.
            (watcher.has, watcher.min_seq) = (has, result.seq);
            self.subscriptions.of(node).tell(watch, result.clone(), share);
            if has.is_none() {
                self.end_watch(member, now);
            }
        }
    }

    pub(super) fn fail_watches_of(&mut self, topic: TopicId, now: Millis, error: ApiError) {
        let result = Arc::new(QueryResult { seq: 0, outcome: Err(error) });
        for member @ (node, watch) in self.topics.members_of(topic) {
            self.subscriptions.of(node).tell(watch, result.clone(), 0);
            self.end_watch(member, now);
        }
    }

    pub fn fail_watches(&mut self, now: Millis, error: &ApiError) {
        let result = Arc::new(QueryResult { seq: 0, outcome: Err(error.clone()) });
        for (node, subscription) in &mut self.subscriptions.0 {
            for (watch, watcher) in std::mem::take(&mut subscription.watchers) {
                subscription.tell(watch, result.clone(), 0);
                self.topics.leave(watcher.topic, (*node, watch), now);
            }
        }
    }

    /// False if it is refused.
    pub fn take_order(
        &mut self,
        view: &View,
        cx: &mut Context,
        node: NodeId,
        call: CallId,
        order: Order,
    ) -> bool {
        let is_replaced =
            |it: &Subscription| it.id.boot != order.subscription.boot || it.id < order.subscription;
        if order.number == 0 && self.subscriptions.0.get(&node).is_none_or(is_replaced) {
            self.end_subscription(cx, node);
            self.subscriptions.0.insert(node, Subscription::new(&order, cx.now));
        }
        let is_next = |it: &&mut Subscription| (it.id, it.next_order) == (order.subscription, order.number);
        let Some(subscription) = self.subscriptions.0.get_mut(&node).filter(is_next) else {
            mark!("an order is not the next of its subscription");
            cx.reply(node, call, Err(Refusal::Elsewhere(None)));
            return false;
        };
        let seq_before = std::mem::replace(&mut subscription.seq, order.holder.seq);
        subscription.next_order += 1;
        (subscription.received, subscription.lapses_at) = (order.received, cx.now + LAPSES_AFTER);
        let is_behind = !view.is_open() || view.seq() < seq_before;
        cx.reply(node, call, Ok(Response::Ordered { pushed: subscription.pushed, is_behind }));
        order.ended.into_iter().for_each(|watch| _ = self.end_watch((node, watch), cx.now));
        for (watch, call) in order.asked {
            self.begin_watch(cx, (node, watch), call, order.holder.seq);
        }
        true
    }
}
