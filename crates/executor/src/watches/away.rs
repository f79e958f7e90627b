//! A space with many topics sends their runs away, as errands on a snapshot from its leader.
//!
//! They leave only while the space is *settled*: the leader has all of the view's documents, and current indexes. A busy space is
//! so after each wave. A result is thus right for its snapshot's seq, and goes out whatever has happened since. But it stands only
//! if none of the `recent` changes has touched what it read. Otherwise its topic is due again.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::budget::{Grant, Kind};
use tidewell_model::near::{Snapshot, Standpoint};
use tidewell_model::request::{Docs, QueryCall};
use tidewell_model::run::Runner;
use tidewell_model::{Millis, Name, mark};

use super::recent::RecentChanges;
use super::standing::LastResult;
use super::topics::Line;
use super::{Publisher, Watches};
use crate::context::Context;
use crate::errands::Work;
use crate::errands::listings::Listings;
use crate::errands::queries::{Departure, DoneQueryErrand, Fate, QueryErrand};
use crate::ids::TopicId;
use crate::scheduler::grants::NoGrant;
use crate::scheduler::query::docs_of;
use crate::size::Size;
use crate::view::View;

const RUNS_IN_AN_ERRAND: usize = 8;
const MOST_ERRANDS: usize = 32;
/// How long topics wait for the space to settle, before they run on its own thread.
const PATIENCE: Millis = 250;
/// After the leader has given no snapshot, as one on another node does not.
const ASK_AGAIN_AFTER: Millis = 1_000;
/// So many of a topic's runs stay on the space's thread once an errand has declined it.
const RUNS_AT_HOME: u8 = 32;

#[derive(Default)]
pub struct Away {
    pub recent: RecentChanges,
    unsettled_since: Option<Millis>,
    refused_until: Millis,
    awaits_only_a_wave: bool,
}

impl Watches {
    fn sends_topics_away(&self, view: &View, cx: &Context) -> bool {
        self.topics.len() >= cx.config.topics_for_errands
            && view.lease().near.is_some()
            && view.is_open()
            && cx.now >= self.away.refused_until
    }

    /// From when on the space's own thread also runs the topics that could go away.
    pub(super) fn all_run_at_home_from(&self, view: &View, cx: &Context) -> Option<Millis> {
        if self.sends_topics_away(view, cx) {
            self.away.unsettled_since.map(|it| it + PATIENCE)
        } else {
            Some(0)
        }
    }

    pub(super) fn next_departure(&self, view: &View, cx: &Context) -> Option<Millis> {
        self.next_to_go_away(view, cx).filter(|_| self.away.unsettled_since.is_none())
    }

    fn next_to_go_away(&self, view: &View, cx: &Context) -> Option<Millis> {
        let has_room = self.away.recent.errands_away() < MOST_ERRANDS;
        self.topics.next_due_at(Line::Anywhere).filter(|_| has_room && self.sends_topics_away(view, cx))
    }

    /// Handlers then wait too, or the space would never settle. They lose little, since its leader needs the same thread.
    pub fn topics_await_wave(&self) -> bool {
        self.away.awaits_only_a_wave && self.topics.len() > 0
    }
}

impl Publisher<'_> {
    /// With `has_sent_all`, the waves so far have all of the view's documents, and current indexes.
    pub fn send_topics_away(
        &mut self,
        cx: &mut Context,
        runner: &impl Runner,
        has_sent_all: bool,
        has_wave_in_flight: bool,
    ) {
        let is_settled = has_sent_all && !has_wave_in_flight;
        let is_due = self.watches.next_to_go_away(self.view, cx).is_some_and(|at| at <= cx.now);
        self.watches.away.awaits_only_a_wave = is_due && has_sent_all;
        let since = &mut self.watches.away.unsettled_since;
        *since = (!is_settled).then(|| since.unwrap_or(cx.now));
        if !is_due || !is_settled {
            return;
        }
        let at = Standpoint {
            space: &self.view.lease().name,
            epoch: self.view.lease().epoch,
            seq: self.view.seq(),
        };
        let Some(snapshot) = self.view.lease().near.as_ref().and_then(|leader| leader.snapshot(at)) else {
            return self.watches.away.refused_until = cx.now + ASK_AGAIN_AFTER;
        };
        let mut by_program = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..(MOST_ERRANDS - self.watches.away.recent.errands_away()) * RUNS_IN_AN_ERRAND {
            let Some((topic, call, min_seq)) = self.watches.take_due_topic(self.view, Line::Anywhere, cx.now)
            else {
                break;
            };
            if min_seq > self.view.seq() {
                self.watches.topics.put_back(topic, 1, cx.now);
            } else if let Some((outcome, has_read_user)) =
                self.watches.standing.stored(self.view.cache(), topic)
            {
                mark!("a settled space repeats a result that stands");
                let docs = docs_of(&call, self.view.seq(), Some(outcome));
                if let Ok(grant) = self.grant_for_result(cx, topic, &docs) {
                    self.answer_topic(cx, topic, Ok(docs), has_read_user, false, grant);
                }
            } else {
                let listings = self.watches.standing.take_listings(topic);
                self.watches.standing.take(self.view.cache_mut(), topic);
                by_program.entry(call.program.clone()).or_default().push((topic, call, listings));
            }
        }
        by_program.into_iter().for_each(|(name, calls)| self.send_calls(cx, runner, &snapshot, name, calls));
    }

    /// Without one, the topic runs again at home, where it can wait in line.
    fn grant_for_result(
        &mut self,
        cx: &Context,
        topic: TopicId,
        docs: &Docs,
    ) -> Result<Option<Grant>, NoGrant> {
        if docs.seq <= self.view.committed() || self.gate.is_petty(cx, docs.size()) {
            return Ok(None);
        }
        let grant = self.view.lease().account(cx).take(Kind::Answers, docs.size());
        if grant.is_none() {
            self.watches.topics.put_back(topic, 1, cx.now);
        }
        grant.map(Some).ok_or(NoGrant)
    }

    fn send_calls(
        &mut self,
        cx: &mut Context,
        runner: &impl Runner,
        snapshot: &Arc<dyn Snapshot>,
        name: Name,
        calls: Vec<(TopicId, QueryCall, Listings)>,
    ) {
        let program = self.view.whole_program(&name);
        let found = program.and_then(|program| Some((cx.code(runner, &program.code)?, program)));
        let can_run = |(_, call, _): &(_, QueryCall, _)| {
            found.iter().any(|it| it.1.manifest.queries.contains(&call.name))
        };
        let (mut calls, others): (Vec<_>, Vec<_>) = calls.into_iter().partition(can_run);
        others.into_iter().for_each(|(topic, ..)| self.watches.topics.put_back(topic, 1, cx.now));
        let Some((code, program)) = found else { return };
        while !calls.is_empty() {
            let calls = calls.drain(..calls.len().min(RUNS_IN_AN_ERRAND)).collect();
            let departure = Departure { seq: self.view.seq(), moment: self.watches.away.recent.begin() };
            let (snapshot, program, code) = (snapshot.clone(), program.clone(), code.clone());
            self.view.lease().send_errand(
                cx,
                name.clone(),
                Work::Queries(QueryErrand {
                    departure,
                    epoch: self.view.lease().epoch,
                    snapshot,
                    program,
                    code,
                    calls,
                }),
            );
        }
    }

    pub fn on_query_errand(&mut self, cx: &mut Context, done: DoneQueryErrand) {
        let Departure { seq, moment } = done.departure;
        for (topic, call, fate) in done.fates {
            match fate {
                Fate::NotBegun => self.watches.topics.put_back(topic, 0, cx.now),
                Fate::Declined => {
                    mark!("an errand declines a watched query");
                    self.watches.topics.put_back(topic, RUNS_AT_HOME, cx.now);
                }
                Fate::Ran(outcome, reads, listings) => {
                    cx.stats.recomputes += 1;
                    let (docs, has_read_user) =
                        (docs_of(&call, seq, Some(outcome.clone())), reads.has_read_user);
                    let Ok(grant) = self.grant_for_result(cx, topic, &docs) else { continue };
                    let kept = if self.watches.away.recent.touch(&reads, moment) {
                        mark!("a result is out of date as its errand comes back");
                        self.watches.topics.make_due(topic, cx.now);
                        Ok(())
                    } else {
                        mark!("an errand's result stands");
                        let result =
                            LastResult::of_errand(call.program, outcome, reads, self.view.cache_mut());
                        let kept = self.watches.keep(self.view, cx, topic, result);
                        if kept.is_ok() && listings.bytes > 0 && self.watches.fit_listings(cx) {
                            self.watches.standing.keep_listings(topic, listings);
                        }
                        kept
                    };
                    self.answer_topic(cx, topic, kept.map(|()| docs), has_read_user, true, grant);
                }
            }
        }
        self.watches.away.recent.end(moment);
    }
}
