//! Clients that watch queries as a gateway does, through one subscription.
//!
//! The oracle judges each result, also one that says what the watcher has: it is the result for that user at its seq, which
//! is no lower than the store's was when the watcher last asked.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewell_model::feed::Holder;
use tidewell_model::load::Versioned;
use tidewell_model::request::{Docs, QueryCall, Request, Response, Selection};
use tidewell_model::run::Entry;
use tidewell_model::subscription::{Digest, Order, QueryResult, SubscriptionId, digest};
use tidewell_model::{Json, Message, Millis, Seq};

use crate::language::{id, name};
use crate::user::SPACE;
use crate::world::{CLIENT, World};

const ORDER_EVERY: Millis = 1_000;
const AFTER_AN_ERROR: Millis = 100;

struct Watcher {
    call: QueryCall,
    has: Option<Digest>,
    asks_at: Option<Millis>,
    /// It has had a result since it last wanted to ask.
    is_confirmed: bool,
    asked_seq: Seq,
    seq: Seq,
    updates: usize,
}

#[derive(Default)]
pub struct Watchers {
    all: Vec<Watcher>,
    /// The last order, with the number of its call.
    last: Option<(Order, u64)>,
    next_order_at: Millis,
    /// How many results have had no news.
    pub unchanged: usize,
    /// Those that have had an error.
    pub failed: BTreeSet<usize>,
}

impl Watchers {
    pub fn add(&mut self, program: &str, args: &Json, user: impl Into<tidewell_model::User>) {
        let call =
            QueryCall { program: name(program), name: name("ask"), args: args.clone(), user: user.into() };
        let asks_at = Some(0);
        self.all.push(Watcher {
            call,
            has: None,
            asks_at,
            is_confirmed: false,
            asked_seq: 0,
            seq: 0,
            updates: 0,
        });
    }

    /// For one that the holder has refused.
    pub fn remove_last(&mut self) {
        self.all.pop();
    }

    pub fn subscribe_anew(&mut self) {
        (self.last, self.next_order_at) = (None, 0);
    }

    pub fn updates(&self) -> impl Iterator<Item = usize> {
        self.all.iter().map(|watcher| watcher.updates)
    }

    /// Asks for a result at the store's present seq.
    pub fn reach(&mut self, nth: usize) {
        (self.all[nth].asks_at, self.all[nth].is_confirmed) = (Some(0), false);
    }

    pub fn reach_all(&mut self) {
        (0..self.all.len()).for_each(|nth| self.reach(nth));
    }

    pub fn run_for(&mut self, world: &mut World, time: Millis) {
        for _ in 0..time {
            self.attend(world);
            world.step();
        }
    }

    /// Until each has a result that it asks for from now on, unless its program is gone.
    pub fn run_until_current(&mut self, world: &mut World) {
        let expected = self.expected(world);
        self.reach_all();
        world.run_until("all watchers have an answer", |world| {
            self.attend(world);
            self.all.iter().zip(&expected).all(|(it, expected)| it.is_confirmed || expected.is_none())
        });
        assert!(self.are_current(world), "seed {}: a watch has not reached the last state", world.setup.seed);
    }

    pub fn are_current(&self, world: &mut World) -> bool {
        let expected = self.expected(world);
        self.all.iter().zip(expected).all(|(it, expected)| expected.is_none() || it.has == expected)
    }

    /// The watchers take no result meanwhile.
    fn expected(&self, world: &mut World) -> Vec<Option<Digest>> {
        world.settle();
        let mut state = world.history.state(&name(SPACE), &world.library, world.setup.seed);
        let outputs = self.all.iter().map(|it| state.run(&it.call.program, Entry::Query(&it.call)));
        outputs.map(|output| Some(digest(&output?.outcome))).collect()
    }

    fn attend(&mut self, world: &mut World) {
        for push in std::mem::take(&mut world.results) {
            let Some((order, _)) = self.last.as_mut().filter(|(it, _)| it.subscription == push.subscription)
            else {
                continue;
            };
            assert_eq!(order.received, push.after.bytes);
            order.received += push.bytes;
            for (result, watches) in push.results {
                watches.into_iter().for_each(|nth| self.take(world, nth as usize, &result));
            }
            if push.is_last {
                (self.last, self.next_order_at) = (None, 0);
            }
        }
        if self.last.take_if(|(_, call)| world.answers.get(call).is_some_and(Result::is_err)).is_some() {
            self.next_order_at = world.now + AFTER_AN_ERROR;
        }
        let now = world.now;
        if now >= self.next_order_at || self.all.iter().any(|it| it.asks_at.is_some_and(|at| at <= now)) {
            self.order(world);
        }
    }

    fn take(&mut self, world: &mut World, nth: usize, QueryResult { seq, outcome }: &QueryResult) {
        let watcher = &mut self.all[nth];
        let Ok(outcome) = outcome else {
            self.failed.insert(nth);
            return watcher.asks_at = Some(world.now + AFTER_AN_ERROR);
        };
        let (call, found) = (world.call_id(), Versioned { version: *seq, value: outcome.clone() });
        let docs = Docs { seq: *seq, docs: vec![(id("result"), Some(found))], more: false };
        let selection = Selection::Query(Box::new(watcher.call.clone()));
        world.history.note_read(call.number, name(SPACE), selection, watcher.seq.max(watcher.asked_seq));
        world.history.note_answer(CLIENT, &Message::Reply { id: call, result: Ok(Response::Docs(docs)) });
        let has = Some(digest(outcome));
        *(if has == watcher.has { &mut self.unchanged } else { &mut watcher.updates }) += 1;
        (watcher.seq, watcher.has, watcher.is_confirmed) = (*seq, has, watcher.asks_at.is_none());
    }

    fn order(&mut self, world: &mut World) {
        self.next_order_at = world.now + ORDER_EVERY;
        let Ok(Response::AskExecutor(holder)) = world.ask(SPACE, Request::FindHolder) else { return };
        self.last.take_if(|(last, _)| Holder { seq: holder.seq, ..last.holder } != holder);
        // A result that is on its way would seem older than this order allows.
        let is_awake =
            world.nodes.iter().all(|node| node.id != holder.node || node.paused_until <= world.now);
        if !is_awake || !world.results.is_empty() {
            return;
        }
        let call = world.call_id();
        let (subscription, number, received) = match self.last.take() {
            Some((last, _)) => (last.subscription, last.number + 1, last.received),
            None => {
                self.reach_all();
                (SubscriptionId { boot: 0, number: call.number }, 0, 0)
            }
        };
        let mut asked = Vec::new();
        for (nth, watcher) in (0..).zip(&mut self.all) {
            if watcher.asks_at.take_if(|at| *at <= world.now).is_some() {
                watcher.asked_seq = holder.seq;
                asked.push((nth, watcher.call.clone()));
            }
        }
        let order =
            Order { space: name(SPACE), holder, subscription, number, received, asked, ended: Vec::new() };
        self.last = Some((order.clone(), call.number));
        world.deliver(CLIENT, holder.node, Message::Order { id: call, order: Arc::new(order) });
    }
}
