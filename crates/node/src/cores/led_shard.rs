//! A shard that this node leads: its rules, joined to its Raft group.

use tidewell_model::routing::Route;
use tidewell_model::{ApiError, ErrorCode, Message, NodeId, Now};
use tidewell_replica::{Engine, Replicas};
use tidewell_store::{Action, Context, Executors, Output, Shard};

use super::intake::{Arrival, Intake};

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
    /// The rules could not let go of the spaces that a split took, and must never run again.
    pub is_broken: bool,
    intake: Intake,
}

impl LedShard {
    pub fn new(rules: Shard, route: Route) -> Self {
        Self { rules, route, out: Output::default(), is_broken: false, intake: Intake::default() }
    }

    pub fn handle<E: Engine>(&mut self, around: &mut Surroundings<E>, from: NodeId, message: Message) {
        let message = match Arrival::of(from, message, around.now.mono) {
            Ok(arrival) => {
                self.intake.offer(arrival, self.is_congested(around)).map(|arrival| arrival.message)
            }
            Err(other) => Some(other),
        };
        if let Some(message) = message {
            self.run(around, |rules, context| rules.handle(context, from, message));
        }
    }

    /// Gives back the deferred calls that may now go on, and refuses those that have waited too long.
    pub fn next_deferred<E: Engine>(&mut self, around: &mut Surroundings<E>) -> Option<(NodeId, Message)> {
        self.intake.refuse_overdue(around.now.mono);
        std::mem::take(&mut self.intake.refused).into_iter().for_each(|arrival| self.refuse(arrival));
        let arrival =
            (!self.intake.is_empty() && !self.is_congested(around)).then(|| self.intake.next())??;
        Some((arrival.from, arrival.message))
    }

    pub fn take_deferred(&mut self) -> Option<(NodeId, Message)> {
        self.intake.refused.pop().or_else(|| self.intake.pop()).map(|arrival| (arrival.from, arrival.message))
    }

    /// True if deferred calls can go on in the next round.
    pub fn end_round(&mut self) -> bool {
        self.intake.end_round()
    }

    /// Runs the rules, unless leadership has ended.
    pub fn run<E: Engine>(
        &mut self,
        around: &mut Surroundings<E>,
        step: impl FnOnce(&mut Shard, &mut Context),
    ) {
        let Some(mut leader) = around.replicas.leader(self.route.shard).filter(|_| !self.is_broken) else {
            return;
        };
        let range = leader.range();
        let has_split = range != self.route.range;
        self.route.range = range;
        let (now, executors) = (around.now, &around.executors);
        let mut context =
            Context { now, txn: &mut leader, executors, route: &self.route, out: &mut self.out };
        if has_split && let Err(error) = self.rules.shrink(&mut context, range) {
            self.is_broken = true;
            return self.out.read_errors.push(error);
        }
        step(&mut self.rules, &mut context);
    }

    fn is_congested<E: Engine>(&self, around: &mut Surroundings<E>) -> bool {
        around.replicas.leader(self.route.shard).is_some_and(|leader| leader.is_congested())
    }

    fn refuse(&mut self, Arrival { from, message, .. }: Arrival) {
        self.rules.count_refusal();
        if let Message::Call { id, .. } = message {
            let error = ApiError::new(
                ErrorCode::Overloaded,
                "this space's shard cannot take posts and writes that fast",
            );
            self.out.immediate.push(Action::Send(from, Message::Reply { id, result: Err(error.into()) }));
        }
    }
}
