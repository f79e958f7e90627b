//! A space with many topics sends their runs away, as errands on a snapshot from its leader.
//!
//! They leave only while the space is *settled*: the leader has all of the view's documents, and current indexes. A busy space is
//! so after each wave. A result is thus right for its snapshot's seq, and goes out whatever has happened since. But it stands only
//! if none of the `recent` changes has touched what it read. Otherwise its topic is due again.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::near::{Snapshot, Standpoint};
use tidewell_model::request::QueryCall;
use tidewell_model::run::Runner;
use tidewell_model::{Millis, Name, Seq, mark};

use super::errand::{DoneQueryErrand, Fate, QueryErrand};
use super::listings::Listings;
use super::recent::{Moment, RecentChanges};
use super::standing::LastResult;
use super::topics::Line;
use super::{TopicId, docs_of};
use crate::context::Context;
use crate::space::Space;
use crate::space::errand::Work;

const RUNS_IN_AN_ERRAND: usize = 8;
const MOST_ERRANDS: usize = 32;
/// How long topics wait for the space to settle, before they run on its own thread.
const PATIENCE: Millis = 250;
/// After the leader has given no snapshot, as one on another node does not.
const ASK_AGAIN_AFTER: Millis = 1_000;
/// So many of a topic's runs stay on the space's thread once an errand has declined it.
const RUNS_AT_HOME: u8 = 32;

#[derive(Clone, Copy)]
pub struct Departure {
    seq: Seq,
    moment: Moment,
}

#[derive(Default)]
pub struct Away {
    pub recent: RecentChanges,
    unsettled_since: Option<Millis>,
    refused_until: Millis,
    awaits_only_a_wave: bool,
}

impl Space {
    fn sends_topics_away(&self, cx: &Context) -> bool {
        self.queries.topics.len() >= cx.config.topics_for_errands
            && self.near.is_some()
            && self.view.is_open()
            && cx.now >= self.queries.away.refused_until
    }

    /// From when on the space's own thread also runs the topics that could go away.
    pub(super) fn all_run_at_home_from(&self, cx: &Context) -> Option<Millis> {
        if self.sends_topics_away(cx) {
            self.queries.away.unsettled_since.map(|it| it + PATIENCE)
        } else {
            Some(0)
        }
    }

    pub(super) fn next_departure(&self, cx: &Context) -> Option<Millis> {
        self.next_to_go_away(cx).filter(|_| self.queries.away.unsettled_since.is_none())
    }

    fn next_to_go_away(&self, cx: &Context) -> Option<Millis> {
        let has_room = self.queries.away.recent.errands_away() < MOST_ERRANDS;
        self.queries.topics.next_due_at(Line::Anywhere).filter(|_| has_room && self.sends_topics_away(cx))
    }

    /// Handlers then wait too, or the space would never settle. They lose little, since its leader needs the same thread.
    pub(in crate::space) fn topics_await_wave(&self) -> bool {
        self.queries.away.awaits_only_a_wave
            && self.queries.topics.len() > 0
            && self.committer.waves().in_flight()
    }

    pub(super) fn send_topics_away(&mut self, cx: &mut Context, runner: &impl Runner) {
        let has_sent_all = self.committer.journal().open.is_empty() && self.graph.has_sent_current_indexes();
        let is_settled = has_sent_all && !self.committer.waves().in_flight();
        let is_due = self.next_to_go_away(cx).is_some_and(|at| at <= cx.now);
        self.queries.away.awaits_only_a_wave = is_due && has_sent_all;
        let since = &mut self.queries.away.unsettled_since;
        *since = (!is_settled).then(|| since.unwrap_or(cx.now));
        if !is_due || !is_settled {
            return;
        }
        let at = Standpoint { space: &self.name, epoch: self.epoch, seq: self.view.seq() };
        let Some(snapshot) = self.near.as_ref().and_then(|leader| leader.snapshot(at)) else {
            return self.queries.away.refused_until = cx.now + ASK_AGAIN_AFTER;
        };
        let mut by_program = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..(MOST_ERRANDS - self.queries.away.recent.errands_away()) * RUNS_IN_AN_ERRAND {
            let Some((topic, call, min_seq)) = self.take_due_topic(Line::Anywhere, cx.now) else { break };
            if min_seq > self.view.seq() {
                self.queries.topics.put_back(topic, 1, cx.now);
            } else if let Some((outcome, has_read_user)) =
                self.queries.standing.stored(&self.view.cache, topic)
            {
                mark!("a settled space repeats a result that stands");
                let docs = docs_of(&call, self.view.seq(), Some(outcome));
                self.answer_topic(cx, topic, Ok(docs), has_read_user, false);
            } else {
                let listings = self.queries.standing.take_listings(topic);
                self.queries.standing.take(&mut self.view.cache, topic);
                by_program.entry(call.program.clone()).or_default().push((topic, call, listings));
            }
        }
        by_program.into_iter().for_each(|(name, calls)| self.send_calls(cx, runner, &snapshot, name, calls));
    }

    fn send_calls(
        &mut self,
        cx: &mut Context,
        runner: &impl Runner,
        snapshot: &Arc<dyn Snapshot>,
        name: Name,
        calls: Vec<(TopicId, QueryCall, Listings)>,
    ) {
        let program = self.view.programs().get(&name).cloned();
        let found = program.and_then(|program| Some((cx.code(runner, &program.code)?, program)));
        let can_run = |(_, call, _): &(_, QueryCall, _)| {
            found.iter().any(|it| it.1.manifest.queries.contains(&call.name))
        };
        let (mut calls, others): (Vec<_>, Vec<_>) = calls.into_iter().partition(can_run);
        others.into_iter().for_each(|(topic, ..)| self.queries.topics.put_back(topic, 1, cx.now));
        let Some((code, program)) = found else { return };
        while !calls.is_empty() {
            let calls = calls.drain(..calls.len().min(RUNS_IN_AN_ERRAND)).collect();
            let departure = Departure { seq: self.view.seq(), moment: self.queries.away.recent.begin() };
            let (snapshot, program, code) = (snapshot.clone(), program.clone(), code.clone());
            self.send_errand(
                cx,
                name.clone(),
                Work::Queries(QueryErrand { departure, snapshot, program, code, calls }),
            );
        }
    }

    pub(in crate::space) fn on_query_errand(&mut self, cx: &mut Context, done: DoneQueryErrand) {
        let Departure { seq, moment } = done.departure;
        for (topic, call, fate) in done.fates {
            match fate {
                Fate::NotBegun => self.queries.topics.put_back(topic, 0, cx.now),
                Fate::Declined => {
                    mark!("an errand declines a watched query");
                    self.queries.topics.put_back(topic, RUNS_AT_HOME, cx.now);
                }
                Fate::Ran(outcome, reads, listings) => {
                    cx.stats.recomputes += 1;
                    let (docs, has_read_user) =
                        (docs_of(&call, seq, Some(outcome.clone())), reads.has_read_user);
                    let kept = if self.queries.away.recent.touch(&reads, moment) {
                        mark!("a result is out of date as its errand comes back");
                        self.queries.topics.make_due(topic, cx.now);
                        Ok(())
                    } else {
                        mark!("an errand's result stands");
                        let result =
                            LastResult::of_errand(call.program, outcome, reads, &mut self.view.cache);
                        let kept = self.keep(cx, topic, result);
                        if kept.is_ok() && listings.bytes > 0 && self.queries.fit_listings(cx) {
                            self.queries.standing.keep_listings(topic, listings);
                        }
                        kept
                    };
                    self.answer_topic(cx, topic, kept.map(|()| docs), has_read_user, true);
                }
            }
        }
        self.queries.away.recent.end(moment);
    }
}
