//! A shard that this node leads: its rules, joined to its Raft group.

use std::collections::VecDeque;

use tidewell_model::request::Request;
use tidewell_model::routing::Route;
use tidewell_model::{ApiError, ErrorCode, Message, Millis, NodeId, Now};
use tidewell_replica::{Engine, Replicas};
use tidewell_store::{Action, Context, Executors, Output, Shard};

/// Clients' writes wait this long, and this many of them, for a congested log before they are refused.
const MAX_DEFERRAL: Millis = 500;
const MAX_DEFERRED: usize = 4_096;

/// What every shard of a process works with.
pub(super) struct Surroundings<E: Engine> {
    pub replicas: Replicas<E, Action>,
    pub executors: Executors,
    pub now: Now,
}

pub(super) struct LedShard {
    pub rules: Shard,
    pub route: Route,
    pub out: Output,
    deferred: VecDeque<(Millis, NodeId, Message)>,
}

impl LedShard {
    pub fn new(rules: Shard, route: Route) -> Self {
        Self { rules, route, out: Output::default(), deferred: VecDeque::new() }
    }

    pub fn handle<E: Engine>(&mut self, around: &mut Surroundings<E>, from: NodeId, message: Message) {
        // Waves and deliveries finish work that was already accepted, so only new work has to wait.
        let is_new_work =
            matches!(message, Message::Call { request: Request::Post { .. } | Request::Commit(_), .. });
        if !is_new_work || self.deferred.is_empty() && !self.is_congested(around) {
            self.run(around, |rules, context| rules.handle(context, from, message));
        } else if self.deferred.len() < MAX_DEFERRED {
            self.deferred.push_back((around.now.mono, from, message));
        } else {
            self.refuse(from, message);
        }
    }

    /// Gives back the deferred calls that may now go on, and refuses those that have waited too long.
    pub fn next_deferred<E: Engine>(&mut self, around: &mut Surroundings<E>) -> Option<(NodeId, Message)> {
        while let Some(&(since, ..)) = self.deferred.front() {
            let congested = self.is_congested(around);
            if congested && around.now.mono < since + MAX_DEFERRAL {
                break;
            }
            let (_, from, message) = self.deferred.pop_front()?;
            if !congested {
                return Some((from, message));
            }
            self.refuse(from, message);
        }
        None
    }

    pub fn take_deferred(&mut self) -> impl Iterator<Item = (NodeId, Message)> + use<> {
        std::mem::take(&mut self.deferred).into_iter().map(|(_, from, message)| (from, message))
    }

    /// Runs the rules, unless leadership has ended.
    pub fn run<E: Engine>(
        &mut self,
        around: &mut Surroundings<E>,
        step: impl FnOnce(&mut Shard, &mut Context),
    ) {
        let Some(mut leader) = around.replicas.leader(self.route.shard) else { return };
        let range = leader.range();
        let has_split = range != self.route.range;
        self.route.range = range;
        let (now, executors) = (around.now, &around.executors);
        let mut context =
            Context { now, txn: &mut leader, executors, route: &self.route, out: &mut self.out };
        if has_split && let Err(error) = self.rules.shrink(&mut context, range) {
            return self.out.read_errors.push(error);
        }
        step(&mut self.rules, &mut context);
    }

    fn is_congested<E: Engine>(&self, around: &mut Surroundings<E>) -> bool {
        around.replicas.leader(self.route.shard).is_some_and(|leader| leader.is_congested())
    }

    fn refuse(&mut self, from: NodeId, message: Message) {
        if let Message::Call { id, .. } = message {
            let error = ApiError::new(ErrorCode::Overloaded, "this space's shard cannot write fast enough");
            self.out.immediate.push(Action::Send(from, Message::Reply { id, result: Err(error.into()) }));
        }
    }
}
