//! What reaches a space beside its feed, and what it sends after a round.

use tidewell_model::message::CallId;
use tidewell_model::request::Response;
use tidewell_model::subscription::Order;
use tidewell_model::{ApiError, NodeId};

use super::{Ending, Space};
use crate::context::{Context, Purpose};
use crate::errands::{DoneErrand, DoneWork};
use crate::loader::Loader;
use crate::scheduler::query::Query;
use crate::watches::Watches;

impl Space {
    pub fn on_query(&mut self, cx: &mut Context, query: Query) {
        if self.answerer().take_on(cx, query) {
            self.last_active = cx.now;
            self.catch_up(cx);
        }
    }

    pub fn on_order(&mut self, cx: &mut Context, node: NodeId, call: CallId, order: Order) {
        let seq = order.holder.seq;
        if self.watches.take_order(&self.view, cx, node, call, order) {
            self.last_active = cx.now;
            self.view.expect(seq, cx.now);
        }
    }

    pub fn on_answer(&mut self, cx: &mut Context, purpose: Purpose, answer: Result<Response, ApiError>) {
        match (purpose, answer) {
            (_, Ok(Response::Superseded | Response::Released)) => self.ending = Some(Ending::LeaseOver),
            (Purpose::Load(batch), answer) => self.on_loaded(cx, batch, answer.ok()),
            (Purpose::Build(load), answer) => self.deriver().on_build_load(load, answer.ok()),
            (Purpose::Wave { number, takes_turn }, answer) => {
                self.on_wave_answer(cx, number, answer.is_ok());
                if takes_turn {
                    self.contention.on_turn(&mut self.view, &self.scheduler, cx, answer.ok());
                }
            }
            (Purpose::Turn, answer) => {
                self.contention.on_turn(&mut self.view, &self.scheduler, cx, answer.ok())
            }
            (Purpose::Commit { seq }, Ok(_)) => self.open_gate(cx, seq),
            (Purpose::Commit { seq }, Err(_)) => self.gate.ask_if_committed(&self.view, cx, seq),
            (Purpose::Report | Purpose::Library(_), _) => {}
            (Purpose::Release, _) => {
                (self.releasing, self.last_active) = (false, cx.now);
                // The store sees work, so the feed that told of it may have been lost.
                self.view.repair();
            }
        }
    }

    pub fn on_errand(&mut self, cx: &mut Context, done: DoneErrand) {
        self.tally.count_cpu(&self.view, cx, done.program, done.cpu);
        match done.work {
            DoneWork::Build(it) => self.deriver().on_build_errand(cx, it),
            DoneWork::Queries(it) => self.publisher().on_query_errand(cx, it),
            DoneWork::Prepare => {}
            DoneWork::Scouts(it) => self.scheduler.on_scouts(&mut self.view, cx, it),
        }
    }

    pub fn on_grants(&mut self, cx: &mut Context) {
        self.scheduler.take_grants(&self.view, cx);
    }

    pub fn has_output(&self) -> bool {
        self.view.loader().used().is_some_and(Loader::has_queued)
            || self.scheduler.has_boarding_scouts()
            || self.watches.used().is_some_and(Watches::has_pushes)
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.send_loads(cx);
        self.scheduler.let_scouts_leave(&self.view, cx);
        self.watches.if_used(|watches| watches.push_results(cx));
    }
}
