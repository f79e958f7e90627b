//! Brings a lane's spaces to the releases that the settings name: those in use one after another, in spare time, and a new
//! one with its first call. All that it keeps follows from the settings and the spaces' rows, so any leader can go on.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::hook::Delivery;
use tidewell_model::outbox::OutboxRow;
use tidewell_model::program::sender_name;
use tidewell_model::release::{Release, ReleaseAnswer, Rollouts, Tally};
use tidewell_model::request::{Request, Response};
use tidewell_model::settings::Settings;
use tidewell_model::{ApiError, CodeHash, HashMap, Millis, Name, Text, mark};

use super::agenda::Agenda;
use super::chores::RETRY_AFTER;
use super::{Shard, report};
use crate::Context;
use crate::format::Header;
use crate::format::releases::{ADOPTED, Adoption, EARLIER_FAILURES};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::serve::involves_derived_values;

/// Executors hear of a release through their maps, and get its code ready meanwhile.
const HEAD_START_OF_EXECUTORS: Millis = 1_000;
/// However little time is spare, and whatever else wants it.
const ONE_AT_LEAST_EVERY: Millis = 100;
const AGAIN_SOON: Millis = 100;
/// By then the space may have been given the rights that it lacked.
const AGAIN_AFTER_A_REFUSAL: Millis = 5_000;

#[derive(Debug, Default)]
struct Standing {
    adoption: Option<Adoption>,
    /// The id of the release that it could not take, and why.
    refusal: Option<Box<(u64, ApiError)>>,
}

#[derive(Debug, Default)]
pub(super) struct RolloutState {
    pub rollouts: Rollouts,
    /// Of the spaces in use under a prefix, once they have been looked at.
    standings: HashMap<Name, Standing>,
    /// By the monotonic clock.
    due: Agenda,
    /// The releases in force have changed since the last tick.
    has_news: bool,
    last_move_at: Millis,
    /// When the library's copy of the settings is next to be written, if it may be behind.
    pub copy_at: Option<Millis>,
    /// That of lost releases, and until when executors are to wait for their spaces to go back.
    pub lost_code: BTreeMap<CodeHash, Millis>,
    pub has_secrets_to_reencrypt: bool,
}

impl RolloutState {
    pub fn track(&mut self, space: &Name, old: &Header, new: &Header) {
        let is_open = |header: &Header| header.cold.life.is_in_use && header.cold.life.restoring.is_none();
        if is_open(old) != is_open(new) && self.rollouts.cover(space) {
            self.standings.remove(space);
            self.due.set(space, is_open(new).then_some(0));
        }
    }

    /// A space whose programs may change is looked at again.
    pub fn expect_write(&mut self, space: &Name, write: &Request) {
        use Request::{Deploy, DeployAll, RemoveProgram, Upgrade};
        if matches!(write, Deploy { .. } | DeployAll { .. } | Upgrade { .. } | RemoveProgram(_))
            && self.standings.remove(space).is_some()
        {
            self.due.set(space, Some(0));
        }
    }

    /// A space that has yet to take its release, and has not refused it for good.
    pub fn any_moving(&self) -> Option<&Name> {
        let has_refused = |space: &Name| {
            let refusal = self.standings.get(space).and_then(|it| it.refusal.as_deref());
            refusal
                .zip(self.wanted(space))
                .is_some_and(|((id, error), wanted)| *id == wanted.id && !error.code.is_retryable())
        };
        self.due.iter().map(|(_, space)| space).find(|space| !has_refused(space))
    }

    pub fn any_is_due_by(&self, time: Millis) -> bool {
        self.has_news || self.copy_at.is_some_and(|at| at <= time) || self.due.first_due(time).is_some()
    }

    /// The release that a space is to have.
    fn wanted(&self, space: &Name) -> Option<&Arc<Release>> {
        match self.standings.get(space).and_then(|it| it.adoption.as_ref()) {
            Some(Adoption { prefix, number, .. }) => self.rollouts.release_after(space, prefix, *number),
            None => self.rollouts.release_for(space),
        }
    }

    fn is_current(&self, space: &Name) -> bool {
        self.standings.get(space).is_some_and(|standing| {
            let id = standing.adoption.as_ref().map(|it| it.id);
            self.wanted(space).is_none_or(|wanted| id == Some(wanted.id))
        })
    }
}

/// Whether a space that is not in use needs its release for this.
fn needs_programs(request: &Request, release: &Release, may_read: bool) -> bool {
    match request.unguarded() {
        Request::Post { program, .. } => release.programs.contains_key(program),
        Request::PostAll(batch) => batch.events.iter().any(|it| release.programs.contains_key(&it.program)),
        Request::Commit(_) | Request::Deploy { .. } | Request::DeployAll { is_rehearsal: false, .. } => true,
        Request::SetSecret { value, .. } => value.is_some(),
        Request::Read(selection) => may_read && involves_derived_values(selection),
        Request::Watch { targets, .. } => may_read && targets.iter().any(|it| it.is_derived()),
        Request::FindHolder | Request::Triggers(_) => may_read,
        _ => false,
    }
}

fn was_never_deleted(header: &Header) -> bool {
    header.cold.life.deletion.is_none_or(|it| it.seq == 0)
}

impl Shard {
    pub(super) fn note_rollouts(&mut self, settings: &Settings) {
        let (new, library, state) = (Rollouts::of(settings), Name::library().space_hash(), &mut self.rollout);
        let mut secrets = new.by_prefix.values().flat_map(|it| it.secrets.values());
        state.has_secrets_to_reencrypt = secrets.any(|row| self.config.keyring.is_behind(row));
        // A shard that opens has no spaces yet, and each is due as it is taken in.
        state.has_news |= new != state.rollouts && self.overview.spaces() > 0;
        state.rollouts = new;
        let has_library = self.range.contains(library) && self.config.lane.has(library);
        state.copy_at = (has_library && settings.revision > 0).then_some(0);
    }

    pub(super) fn line_up_for_releases(&mut self, now: Millis) {
        let state = &mut self.rollout;
        if std::mem::take(&mut state.has_news) {
            let prefixes = Vec::from_iter(state.rollouts.by_prefix.keys().cloned());
            for space in prefixes.iter().flat_map(|prefix| self.overview.under(prefix)) {
                if !state.is_current(space) {
                    state.due.set(space, Some(now + HEAD_START_OF_EXECUTORS));
                }
            }
        }
    }

    pub(super) fn roll_out(&mut self, context: &mut Context<'_>) {
        self.copy_settings_if_due(context);
        let now = context.now.mono;
        self.line_up_for_releases(now);
        while let Some(space) = self.rollout.due.first_due(now) {
            if !context.admission.has_spare_time() && now < self.rollout.last_move_at + ONE_AT_LEAST_EVERY {
                return mark!("a rollout waits for spare time");
            }
            self.rollout.last_move_at = now;
            let written = self.written_bytes;
            self.bring_to_its_release(context, &space);
            context.admission.on_rollout(self.written_bytes > written);
        }
    }

    /// Whatever stands in the way is noted, and it is tried again.
    pub(super) fn bring_to_its_release(&mut self, context: &mut Context<'_>, space: &Name) {
        let Err(problem) = self.take_release(context, space) else {
            return self.rollout.due.set(space, None);
        };
        mark!("a space cannot take its release");
        let error = match report(context, space, problem) {
            tidewell_model::request::Refusal::Error(error) => error,
            _ => return self.rollout.due.set(space, Some(context.now.mono + RETRY_AFTER)),
        };
        let (state, pause) =
            (&mut self.rollout, if error.code.is_retryable() { AGAIN_SOON } else { AGAIN_AFTER_A_REFUSAL });
        state.due.set(space, Some(context.now.mono + pause));
        let may_wait = error.code.is_retryable();
        if let Some((id, standing)) = state.wanted(space).map(|it| it.id).zip(state.standings.get_mut(space))
        {
            standing.refusal = Some(Box::new((id, error)));
        }
        if may_wait {
            self.line_up_release(context, space);
        }
    }

    fn take_release(&mut self, context: &mut Context<'_>, space: &Name) -> Result<()> {
        if !self.rollout.rollouts.cover(space) {
            return Ok(());
        }
        if !self.rollout.standings.contains_key(space) {
            let (life, adopted) = self
                .spaces
                .read(context.txn, space, |header, rows| (header.cold.life, rows.get(&ADOPTED, &())))?;
            if !life.is_in_use || life.restoring.is_some() {
                return Ok(());
            }
            let adoption = absent_if_malformed(adopted)?.map(|it| it.adoption);
            self.rollout.standings.insert(space.clone(), Standing { adoption, refusal: None });
        }
        if self.rollout.is_current(space) { Ok(()) } else { self.adopt(context, space) }
    }

    fn adopt(&mut self, context: &mut Context<'_>, space: &Name) -> Result<()> {
        let adoption = Some(self.edit(context, space, |edit| edit.programs().adopt())?);
        self.rollout.standings.insert(space.clone(), Standing { adoption, refusal: None });
        Ok(())
    }

    /// Gives a space that is not in use its release, if `needs_it` says so.
    pub(super) fn begin_with_release(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        needs_it: impl FnOnce(&Release, &Header) -> bool,
    ) -> Result<()> {
        let state = &self.rollout;
        if state.rollouts.by_prefix.is_empty() || state.standings.contains_key(space) || space.is_library() {
            return Ok(());
        }
        let Some(release) = state.rollouts.release_for(space) else { return Ok(()) };
        let is_new = |header: &Header| {
            !header.cold.life.is_in_use && !header.is_being_deleted() && header.cold.life.restoring.is_none()
        };
        if self.spaces.read(context.txn, space, |header, _| is_new(header) && needs_it(release, header))? {
            mark!("a new space begins with its release");
            self.adopt(context, space)?;
        }
        Ok(())
    }

    /// A read that names no tenant brings no deleted space back.
    pub(super) fn welcome_call(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        request: &Request,
        names_tenant: bool,
    ) -> Result<()> {
        self.begin_with_release(context, space, |release, header| {
            needs_programs(request, release, names_tenant || was_never_deleted(header))
        })
    }

    /// The release that a webhook finds in a name that has never been used. Only a genuine one may begin the space.
    pub(super) fn release_for_webhook(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        delivery: &Delivery,
    ) -> Result<Option<Arc<Release>>> {
        let state = &self.rollout;
        let release = state.rollouts.release_for(space).filter(|_| !state.standings.contains_key(space));
        let Some(release) = release.filter(|it| it.programs.contains_key(&delivery.program)).cloned() else {
            return Ok(None);
        };
        let is_unused = self
            .spaces
            .read(context.txn, space, |header, _| !header.cold.life.is_in_use && was_never_deleted(header))?;
        Ok(is_unused.then_some(release))
    }

    /// Only a letter that the release would take begins a space.
    pub(super) fn welcome_letters(
        &mut self,
        context: &mut Context<'_>,
        (source, target): (&Name, &Name),
        rows: &[OutboxRow],
    ) -> Result<()> {
        let era = tidewell_model::era::Era::of(context.route.generation);
        self.begin_with_release(context, target, |release, header| {
            rows.iter().any(|row| {
                row.parcel.letter().is_some_and(|(sender, letter)| {
                    let named = sender_name(source, row.parcel.senders_tenant());
                    let program = release.programs.get(&letter.program);
                    letter.tenant.unwrap_or(0) == header.tenant(era)
                        && program.is_some_and(|it| it.program.accepts_effects_from(&named, sender))
                })
            })
        })
    }

    pub(super) fn tally(
        &mut self,
        context: &mut Context<'_>,
        prefix: &Text,
    ) -> std::result::Result<Response, Problem> {
        let (state, mut tally) = (&self.rollout, Tally::default());
        for space in self.overview.under(prefix) {
            let Some(Standing { adoption, refusal }) = state.standings.get(space) else {
                tally.unread += u64::from(!self.life.is_closed(space));
                continue;
            };
            let taken = adoption.as_ref().filter(|it| it.prefix == *prefix);
            match taken {
                Some(it) if it.patched.is_empty() => tally.releases.entry(it.number).or_default().spaces += 1,
                Some(it) => {
                    tally.releases.entry(it.number).or_default().patched += 1;
                    tally.note_patched(space.clone());
                }
                None => tally.others += 1,
            }
            if self.overview.failing().contains(space) {
                let (trouble, stints) = self.spaces.read(context.txn, space, |header, rows| {
                    (header.cold.trouble, rows.get(&EARLIER_FAILURES, &()))
                })?;
                let stints = absent_if_malformed(stints)?.unwrap_or_default();
                let present = stints.later_among(trouble.listed_failures)
                    + trouble.derived_errors
                    + trouble.index_errors;
                let earlier = stints.0.iter().filter(|it| it.prefix == *prefix && it.number > 0);
                for (number, count) in
                    earlier.map(|it| (it.number, it.listed)).chain(taken.map(|it| (it.number, present)))
                {
                    tally.releases.entry(number).or_default().failures += count;
                }
            }
            // One that leaves for the release of a shorter prefix is moving too.
            let wanted = state.wanted(space).filter(|it| it.prefix == *prefix || taken.is_some());
            let Some(wanted) = wanted.filter(|wanted| adoption.as_ref().is_none_or(|it| it.id != wanted.id))
            else {
                continue;
            };
            let error = refusal.as_deref().filter(|(id, _)| *id == wanted.id).map(|(_, error)| error);
            error.inspect(|error| tally.note_refusal(space.clone(), error.message.clone()));
            *(if error.is_some_and(|it| !it.code.is_retryable()) {
                &mut tally.refused
            } else {
                &mut tally.moving
            }) += 1;
        }
        Ok(Response::Releases(Box::new(ReleaseAnswer::Tally(
            tally,
            (self.range.last, self.config.lane.count),
        ))))
    }
}
