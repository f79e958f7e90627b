//! Has topics run on their leader's pool of threads, against a snapshot.
//!
//! Such a result is right for the snapshot's seq whatever has happened since, so it is never thrown away. It stands only if
//! nothing that it read has changed since it was asked for. What the pool declines runs here.

use std::collections::BTreeMap;

use tidewell_model::request::{QueryCall, Request, Response};
use tidewell_model::subscription::{QueryResult, Ran};
use tidewell_model::wave::Input;
use tidewell_model::{DocId, Seq};

use super::TopicId;
use super::standing::LastResult;
use crate::cache::Status;
use crate::cache::span::Span;
use crate::context::{Context, Purpose};
use crate::space::Space;
use crate::space::committer::gate::Output;

const TRIM_EVERY: u64 = 4_096;

#[derive(Default)]
pub struct Pooled {
    /// Counts the view's changes.
    clock: u64,
    /// Each with the clock at its start, and its least seq.
    under_way: BTreeMap<TopicId, (u64, Seq)>,
    changed_at: BTreeMap<DocId, u64>,
    deployed_at: u64,
}

impl Pooled {
    pub fn on_deploy(&mut self) {
        self.clock += 1;
        self.deployed_at = self.clock;
    }

    pub fn on_change(&mut self, id: &DocId) {
        if self.under_way.is_empty() {
            return self.changed_at.clear();
        }
        self.clock += 1;
        self.changed_at.insert(id.clone(), self.clock);
        if self.clock.is_multiple_of(TRIM_EVERY) {
            let oldest = self.under_way.values().map(|(at, _)| *at).min();
            self.changed_at.retain(|_, at| Some(*at) > oldest);
        }
    }
}

impl Space {
    /// Only while no run awaits its wave, since the snapshot would lack writes that have already been told of.
    pub(super) fn send_to_pool(&mut self, cx: &mut Context, topic: TopicId, call: QueryCall, min_seq: Seq) {
        let pooled = &mut self.queries.pooled;
        pooled.under_way.insert(topic, (pooled.clock, min_seq));
        self.call(cx, Request::RunQuery { epoch: self.epoch, call: Box::new(call) }, Purpose::Pool(topic));
    }

    pub(in crate::space) fn on_pool_answer(
        &mut self,
        cx: &mut Context,
        topic: TopicId,
        answer: Option<Response>,
    ) {
        let (asked_at, min_seq) = self.queries.pooled.under_way.remove(&topic).expect("it was sent");
        let ran = match answer {
            Some(Response::Ran(ran)) if (min_seq..=self.view.seq()).contains(&ran.seq) => ran,
            _ => {
                cx.stats.withdrawn_runs += 1;
                return self.start_topic(cx, topic, self.queries.topics.call_of(topic).clone(), min_seq);
            }
        };
        cx.stats.recomputes += 1;
        self.queries.topics.on_answered(topic);
        let (result, is_personal) =
            (QueryResult { seq: ran.seq, outcome: Ok(ran.outcome.clone()) }, ran.has_read_user);
        if self.has_changed_since(&ran, asked_at) {
            self.queries.topics.make_due(topic, cx.now);
        } else {
            let program = self.queries.topics.call_of(topic).program.clone();
            let last = LastResult::of_pool(program, *ran, &mut self.view.cache);
            self.queries.standing.insert(&mut self.view.cache, topic, last);
        }
        self.pass_gate(cx, self.view.seq(), Output::Result { topic, result, is_personal });
    }

    fn has_changed_since(&self, ran: &Ran, asked_at: u64) -> bool {
        let (Pooled { changed_at, deployed_at, .. }, cache) = (&self.queries.pooled, &self.view.cache);
        let has_changed = |read: &Input| match read {
            Input::Doc(id) if id.is_derived() && !id.is_index_row() && !id.is_index() => {
                cache.find(id).is_some_and(|ix| {
                    self.view.status_of(ix) != Status::Clean
                        || cache[ix].pending().is_some()
                        || cache[ix].version() > ran.seq
                })
            }
            Input::Doc(id) => changed_at.get(id).is_some_and(|at| *at > asked_at),
            Input::Range(range) => {
                changed_at.range::<str, _>(Span::of(range).bounds()).any(|(_, at)| *at > asked_at)
            }
        };
        *deployed_at > asked_at || ran.reads.iter().any(has_changed)
    }
}
