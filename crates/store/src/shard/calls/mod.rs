//! Which rule or reader each request goes to.

mod clearing;
mod holder;
mod hooks;
mod releases;

use tidewell_model::era::Era;
use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::message::{CallId, Issued, ReadJob};
use tidewell_model::request::{Guard, InjectedFault, Refusal, Request, Response, Selection, SpaceStatus};
use tidewell_model::settings::Topic;
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, ErrorCode, Millis, Name, Seq, SpaceHash, Text, mark};

use super::waiting::Reason;
use super::{Shard, report};
use crate::context::Asker;
use crate::format::encoded_size;
use crate::problem::{Problem, Result};
use crate::rules::{Edit, KeyClaim, Post};
use crate::serve::{FOUND_BY_LEADER, involves_derived_values};
use crate::{Action, Context, Output};

/// Each asker gets a copy of a stored outcome. Readers make larger ones, no faster than they leave the node.
const LARGE_OUTCOME_BYTES: usize = 8 << 10;

/// A request being answered.
struct Call<'a, 'b> {
    context: &'a mut Context<'b>,
    asker: Asker,
    space: &'a Name,
}

/// `None` if the answer will come later, or from a reader.
type Answer = Result<Option<Response>>;

fn name_holder(edit: &mut Edit<'_>) -> Result<Response> {
    edit.lease().ensure_holder();
    let none = || Problem::refused(ErrorCode::Unavailable, "no executor is available to compute the answer");
    edit.header.holder().map(Response::AskExecutor).ok_or_else(none)
}

impl Shard {
    pub(super) fn call(
        &mut self,
        context: &mut Context<'_>,
        asker: Asker,
        space: &Name,
        request: Request,
        issued: Option<Issued>,
    ) {
        let is_for_running_ahead =
            request.lease().is_some_and(|(epoch, _)| epoch.leadership == self.leadership)
                && matches!(request, Request::Wave(_) | Request::TakeTurn { .. } | Request::Release { .. });
        if issued.and_then(Issued::revision).is_some_and(|revision| revision < self.settings.revision) {
            let newer = Refusal::NewerIssuers(self.settings.only(Topic::Issuers).into());
            return context.out.held.push(asker.reply(Err(newer)));
        }
        let (call, issued) = (&mut Call { context, asker, space }, issued.map(Issued::without_revision));
        let result = match self.check_and_answer(call, request, issued) {
            Ok(None) => return,
            Ok(Some(response)) => Ok(response),
            Err(problem) => Err(self.refusal_for(call, problem)),
        };
        let Output { held, immediate, .. } = context.out;
        if is_for_running_ahead { immediate } else { held }.push(asker.reply(result));
    }

    /// Takes a wave of this leadership from a holder on this lane, and gives the answer in place of sending it.
    pub fn judge(
        &mut self,
        context: &mut Context<'_>,
        id: CallId,
        space: &Name,
        wave: Request,
    ) -> Option<std::result::Result<Response, Refusal>> {
        self.overview.meter.count(space.space_hash());
        let call = &mut Call { context, asker: Asker { node: self.config.node, id }, space };
        self.check_and_answer(call, wave, None).map_err(|problem| self.refusal_for(call, problem)).transpose()
    }

    fn refusal_for(&mut self, call: &mut Call<'_, '_>, problem: Problem) -> Refusal {
        if matches!(&problem, Problem::Refused(error) if error.code == ErrorCode::Overloaded) {
            self.counters.overload_refusals += 1;
        }
        match problem {
            Problem::Refused(error) if error.is_kept && self.version >= SIXTH => Refusal::Kept(error),
            problem => report(call.context, call.space, problem),
        }
    }

    fn check_and_answer(
        &mut self,
        call: &mut Call<'_, '_>,
        request: Request,
        issued: Option<Issued>,
    ) -> Answer {
        self.get_to_know(call.context, call.space)?;
        self.check_tenancy(call.context, call.space, &request, issued)?;
        self.welcome_call(call.context, call.space, &request, issued.is_some())?;
        self.answer(call, request)
    }

    fn answer(&mut self, call: &mut Call<'_, '_>, request: Request) -> Answer {
        if let Some((_, seen)) = request.lease().filter(|(epoch, _)| epoch.leadership != self.leadership) {
            return self.turn_away_former_holder(call, seen);
        }
        if self.life.restores().has_closed(call.space) && request.lease().is_some() {
            return Ok(Some(Response::Superseded));
        }
        if let Some(reason) = self.reason_to_wait(call.context, call.space, &request)? {
            return self.hold(call.context, reason, (call.asker, call.space.clone(), request)).map(|()| None);
        }
        if matches!(request, Request::Status | Request::Backlog | Request::Figures) {
            self.trim(call.context, call.space);
        }
        match request {
            Request::Commit(commit) => {
                let Some(versions) = self.versions_for(call.context, call.space, &commit)? else {
                    let held = (call.asker, call.space.clone(), Request::Commit(commit));
                    return self.hold(call.context, Reason::Lookup, held).map(|()| None);
                };
                self.waiting.turns.charge(call.space, &commit);
                let (before, mut bears) = (self.header(call.context, call.space)?.seq, false);
                let fires = !commit.skips_triggers;
                let seq = self.write_under_key(call, |edit, claim| {
                    bears = fires && edit.followed().bears_on_followed_values(&commit.writes)?;
                    edit.commits().commit(commit, &versions, claim)
                })?;
                if fires {
                    self.await_followed_values(call.context, call.space, before, bears);
                }
                Ok(Some(Response::Committed(seq)))
            }
            Request::Triggers(ids) => {
                self.run(call, |edit| edit.triggers().with_triggers(ids).map(Response::Triggers))
            }
            Request::Releases(request) => self.answer_about_releases(call, *request),
            Request::DeployAll { deploys, is_rehearsal: true } => {
                let deploys = deploys.into_iter().map(|(deploy, _)| deploy).collect();
                self.rehearse(call, |edit| edit.programs().rehearse_deploy(deploys))
                    .map(|()| Some(Response::Done))
            }
            Request::Guarded(write, guard) => match *write {
                Request::ClearFailures(step) => self.clear_failures(call, &step, &guard),
                write => self.write_guarded(call, write, guard),
            },
            Request::Deploy { .. }
            | Request::DeployAll { .. }
            | Request::Upgrade { .. }
            | Request::RemoveProgram(_)
            | Request::SetSecret { .. }
            | Request::CancelTimer(..)
            | Request::CancelRequest(_)
            | Request::RetryFailure(_)
            | Request::ClearFailures(_)
            | Request::ForceRetry(_)
            | Request::ForceDismissal(_)
            | Request::DismissFailure(_) => self.write_guarded(call, request, Guard::default()),

            Request::Post { program, stream, payload, user, key, wait, cause } => {
                let post = Post { program, stream, payload, user, key, cause };
                let status =
                    self.edit_and_stay_open(call.context, call.space, |edit| edit.posts().post(post))?;
                self.answer_or_wait(call, status.map_err(Problem::Refused)?, wait)
            }
            Request::PostAll(batch) => {
                let places =
                    self.write_under_key(call, |edit, claim| edit.posts().post_all(&batch, claim))?;
                Ok(Some(Response::Accepted(places)))
            }
            Request::Hook(delivery) => self.take_webhook(call, &delivery),
            Request::FindPost { user, key } => {
                match self.edit(call.context, call.space, |edit| edit.posts().find_post(&user, &key))? {
                    Some(status) => self.answer_or_wait(call, status, 0),
                    None => Ok(Some(Response::Done)),
                }
            }
            Request::Event { id, only_for, wait } => self.event(call, id, only_for, wait),

            Request::Read(selection) => self.read(call, selection),
            Request::FindHolder => self.run(call, |edit| match edit.header.seq {
                0 => Err(Problem::not_found("the space has no program".to_owned())),
                _ => name_holder(edit),
            }),
            Request::Program(_)
            | Request::Programs { .. }
            | Request::Graph { .. }
            | Request::Failures { .. }
            | Request::Logs { .. }
            | Request::IndexErrors
            | Request::Pinned(_)
            | Request::Pending { .. }
            | Request::Usage(_)
            | Request::Backlog => self.pass_to_reader(call, request),
            Request::Restore(backup, step) => {
                self.restore(call.context, call.space, backup, step).map(|it| Some(Response::Restored(it)))
            }
            Request::Figures => {
                self.edit_in_any_state(call.context, call.space, |edit| {
                    edit.quota().recount_if_outdated()?;
                    edit.values().refresh_figures()
                })?;
                self.pass_to_reader(call, request)
            }
            Request::Delete { tenant, seen, key } => {
                self.delete(call.context, call.space, tenant, seen, key).map(Some)
            }
            Request::DeleteIfMalformed => {
                self.delete_if_malformed(call.context, call.space).map(|()| Some(Response::Done))
            }
            Request::CheckIssued => {
                let header = self.header(call.context, call.space)?;
                let tenant = header.tenant(Era::of(call.context.route.generation));
                let since = header.cold.life.deletion.map_or(0, |it| it.seq);
                Ok(Some(Response::Tenancy { tenant, since }))
            }
            Request::Changes(..) => {
                Err(Problem::refused(ErrorCode::BadRequest, "changes are asked of a whole shard"))
            }
            Request::Repeat(..) => Err(Problem::refused(ErrorCode::BadRequest, "a repeat holds a post")),
            Request::Status => self.status(call),
            Request::InjectFault(InjectedFault::Load { prefix, mode }) => {
                self.run(call, |edit| edit.commits().inject_fault(prefix, mode).map(|()| Response::Done))
            }
            Request::InjectFault(InjectedFault::Age(past)) => {
                self.skip_to_age(past.age, call.context.now);
                if past.events > 0 {
                    self.revoke(call.context, call.space)?;
                }
                self.run(call, |edit| edit.ageing().invent(&past).map(|()| Response::Done))
            }
            Request::InjectFault(InjectedFault::Evict) => {
                self.revoke(call.context, call.space).map(|()| Some(Response::Done))
            }

            Request::Watch { targets, stamp, seen } => {
                let position =
                    self.channels.watch(call.asker, call.space, targets, stamp, call.context.now.mono)?;
                // Every edit of a watched space grants a lease if it has none.
                self.run(call, |edit| {
                    if seen > edit.header.seq || edit.header.has_leapt_over(seen) {
                        let evidence = format!("a watcher has seen seq {seen}, which it never had");
                        edit.life().notice_rollback(seen, evidence);
                    }
                    Ok(Response::Watching(position, edit.tenant()))
                })
            }
            Request::Unwatch { targets, stamp } => {
                self.channels.unwatch(call.asker, call.space, &targets, stamp);
                Ok(Some(Response::Done))
            }
            Request::RenewChannel => {
                let position = self.channels.renew(call.asker, call.context.now.mono);
                Ok(Some(position.map_or(Response::Done, Response::Channel)))
            }

            Request::Wave(wave) => {
                let answer = self.wave(call, &wave);
                if answer.is_ok() {
                    self.close_if_caught_up(call.context, call.space);
                }
                answer
            }
            Request::Load(ref batch) => {
                // What the holder makes of it commits only after all that it sees, so it waits for no commit.
                let job = self.read_job(call, batch.min_seq, request);
                call.context.out.immediate.push(job);
                Ok(None)
            }
            Request::TakeTurn { epoch } => self.take_turn(call, epoch),
            Request::ProlongTurn { epoch, seq } => {
                if self.header(call.context, call.space)?.is_leased_at(epoch) {
                    self.waiting.turns.prolong(call.space, seq, call.context.now.mono);
                }
                Ok(Some(Response::Done))
            }
            Request::Release { epoch, seen } => self.release(call, epoch, seen),
            Request::ReportUsage(report) => {
                self.take_usage(call.context, call.space, &report).map(|()| Some(Response::Done))
            }
            Request::Deliver(deliveries) => Ok(Some(self.take_deliveries(call.context, deliveries))),
            Request::OutboxWaits => Ok(Some(Response::Waits(self.drain.waits_of(call.space)))),
            Request::CheckLease { epoch, .. } => self.under_lease(call, epoch, |_| Ok(Response::Done)),
            Request::LogQueryError { epoch, program, query, text } => self.under_lease(call, epoch, |edit| {
                edit.logs().log_query_error(&program, &query, text).map(|()| Response::Done)
            }),
            Request::Unreadable { epoch, records, held_up } => {
                self.on_unreadable(call, epoch, records, &held_up)
            }
        }
    }

    fn run(
        &mut self,
        call: &mut Call<'_, '_>,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<Response>,
    ) -> Answer {
        self.edit(call.context, call.space, rule).map(Some)
    }

    fn write_guarded(&mut self, call: &mut Call<'_, '_>, write: Request, guard: Guard) -> Answer {
        self.rollout.expect_write(call.space, &write);
        self.write_under_key(call, |edit, claim| edit.commits().write_guarded(write, guard, claim)).map(Some)
    }

    /// The rule hands out its claim if the key is new, so that a refusal can be kept under it. Its inner error is kept
    /// already.
    fn write_under_key<T>(
        &mut self,
        call: &mut Call<'_, '_>,
        rule: impl FnOnce(&mut Edit<'_>, &mut Option<KeyClaim>) -> Result<std::result::Result<T, ApiError>>,
    ) -> Result<T> {
        let mut claim = None;
        match (self.edit(call.context, call.space, |edit| rule(edit, &mut claim)), claim) {
            (Err(Problem::Refused(error)), Some(claim)) => {
                let error =
                    self.edit(call.context, call.space, |edit| Ok(edit.keys().keep_refusal(claim, error)))?;
                Err(Problem::Refused(error))
            }
            (verdict, _) => verdict?.map_err(|error| Problem::Refused(error.kept())),
        }
    }

    fn answer_or_wait(&mut self, call: &mut Call<'_, '_>, status: EventStatus, wait: Millis) -> Answer {
        if encoded_size(&status.finished) > LARGE_OUTCOME_BYTES {
            return self.pass_to_reader(
                call,
                Request::Event { id: status.id, only_for: None, wait: FOUND_BY_LEADER },
            );
        }
        if wait == 0 || status.finished.is_some() || self.waiters.is_full() {
            return Ok(Some(Response::Event(status)));
        }
        let deadline = call.context.now.mono.saturating_add(wait);
        if !self.spaces.wait_within_edit(call.space, status.seq, call.asker, deadline) {
            self.waiters.add(call.space, call.asker, status, deadline);
        }
        Ok(None)
    }

    fn event(
        &mut self,
        call: &mut Call<'_, '_>,
        id: EventId,
        only_for: Option<Text>,
        wait: Millis,
    ) -> Answer {
        if wait > 0 {
            let find = |edit: &mut Edit<'_>| edit.outcomes().find_event(&id, only_for.as_ref());
            if let Some(status) = self.edit_and_stay_open(call.context, call.space, find)? {
                return self.answer_or_wait(call, status, wait);
            }
        }
        self.pass_to_reader(call, Request::Event { id, only_for, wait: 0 })
    }

    fn read(&mut self, call: &mut Call<'_, '_>, selection: Selection) -> Answer {
        let query = if let Selection::Query(query) = &selection { Some(query) } else { None };
        if !involves_derived_values(&selection)
            || (query.is_none() && self.header(call.context, call.space)?.derived_values_are_current())
        {
            return self.pass_to_reader(call, Request::Read(selection));
        }
        self.run(call, |edit| {
            query
                .into_iter()
                .try_for_each(|query| edit.programs().check_query(&query.program, &query.name))?;
            mark!("a read needs an executor");
            name_holder(edit)
        })
    }

    fn pass_to_reader(&mut self, call: &mut Call<'_, '_>, request: Request) -> Answer {
        let seq = self.header(call.context, call.space)?.seq;
        let job = self.read_job(call, seq, request);
        call.context.out.held.push(job);
        Ok(None)
    }

    fn read_job(&self, call: &Call<'_, '_>, min_seq: Seq, request: Request) -> Action {
        let Asker { node: asker, id } = call.asker;
        let mut other_copies = call.context.route.replicas.clone();
        other_copies.retain(|&copy| copy != self.config.node);
        // Each attempt tries them in another order, so that a dead copy cannot hide a good one.
        let turn = xxhash_rust::xxh3::xxh3_64(&id.number.to_le_bytes()) as usize % other_copies.len().max(1);
        other_copies.rotate_left(turn);
        Action::Read(ReadJob { asker, id, space: call.space.clone(), request, min_seq, other_copies })
    }

    fn status(&mut self, call: &mut Call<'_, '_>) -> Answer {
        let (leader, replicas) = (self.config.node, call.context.route.replicas.clone());
        let stuck = self.leases.is_stuck(call.space) || self.drain.stuck.contains_key(call.space);
        let overloaded = call.context.admission.backlog_bound_of(call.space).is_some();
        let unreadable = self.unreadable.records_of(call.space);
        self.edit_in_any_state(call.context, call.space, |edit| {
            // The oldest event may be just what cannot be read.
            let oldest_pending_ms = edit
                .queue()
                .oldest_pending_ms()
                .or_else(|problem| unreadable.as_ref().map(|_| 0).ok_or(problem))?;
            Ok(Some(Response::Status(SpaceStatus {
                seq: edit.header.seq,
                tenant: edit.tenant(),
                executor: edit.header.lease.map(|lessee| lessee.node),
                epoch: edit.header.epoch,
                leader,
                replicas,
                pending_events: edit.header.pending_events
                    + edit.triggers().owed_events().unwrap_or_default().values().sum::<u64>(),
                pending_effects: edit.header.pending_effects(),
                oldest_pending_ms,
                stuck: stuck || unreadable.is_some(),
                unreadable,
                overloaded,
                rollback_noticed_at: edit.header.cold.life.rollback.map(|(at, _)| at),
                is_being_deleted: edit.header.is_being_deleted(),
                is_being_restored: edit.header.cold.life.restoring.is_some(),
                derived_errors: edit.header.cold.trouble.derived_errors,
                // The status must come from a damaged space too.
                broken_indexes: edit.values().broken_indexes().unwrap_or_default(),
            })))
        })
    }

    pub(super) fn revoke(&mut self, context: &mut Context<'_>, space: &Name) -> Result<()> {
        self.edit(context, space, |edit| edit.lease().revoke())?;
        self.end_turn(context, space);
        Ok(())
    }

    pub(super) fn clear_faults(&mut self, context: &mut Context<'_>, asker: Asker, asked: SpaceHash) {
        let cleared: std::result::Result<(), Refusal> =
            self.overview.with_faults().clone().iter().try_for_each(|space| {
                let cleared = self.edit(context, space, |edit| {
                    edit.commits().clear_faults();
                    Ok(())
                });
                cleared.map_err(|problem| report(context, space, problem))
            });
        context
            .out
            .held
            .push(asker.reply(cleared.map(|()| Response::FaultsCleared(self.end_of_visit(asked)))));
    }

    /// The asker goes on with the next hash after this, and so comes to each of the lanes.
    pub(super) fn end_of_visit(&self, asked: SpaceHash) -> SpaceHash {
        let has_met_all_lanes = asked - self.range.first >= 2 * (self.config.lane.count as u64 - 1);
        if has_met_all_lanes { self.range.last } else { asked }
    }
}
