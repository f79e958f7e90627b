//! Takes deletions through their stages, and keeps clients out of them.

use std::collections::BTreeMap;

use tidewell_model::backup::RestoreStep;
use tidewell_model::era::Era;
use tidewell_model::message::Issued;
use tidewell_model::request::{Request, Response};
use tidewell_model::{HashSet, Name, Seq, SpaceHash, Tenant, Text};

use crate::Context;
use crate::admission::Chore;
use crate::format::{Header, Reader};
use crate::problem::Result;
use crate::rules::{Edit, Erasure, being_deleted, check_issued, check_tenant, may_be_former};
use crate::shard::Shard;
use crate::shard::agenda::Agenda;
use crate::shard::chores::RETRY_AFTER;

const LOOK_AGAIN_AFTER: u64 = 50;

#[derive(Debug, Default)]
pub struct Deletions {
    under_way: BTreeMap<Name, Erasure>,
    /// By the monotonic clock.
    agenda: Agenda,
    /// The names that have ever been deleted. Calls for the others need no look at a header.
    ever: HashSet<SpaceHash>,
}

impl Deletions {
    pub fn note_tombstone(&mut self, space: &Name) {
        self.ever.insert(space.space_hash());
    }

    pub fn track(&mut self, space: &Name, is_under_way: bool) {
        self.agenda.set(space, is_under_way.then_some(0));
        match is_under_way {
            true => self.under_way.insert(space.clone(), Erasure::default()),
            false => self.under_way.remove(space),
        };
    }

    pub fn is_under_way(&self, space: &Name) -> bool {
        self.under_way.contains_key(space)
    }

    pub fn any_is_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }
}

/// Effects go on, operators may see what a deletion waits for, and a channel serves other spaces too.
fn goes_on_during_a_deletion(request: &Request) -> bool {
    use Request::*;
    request.lease().is_some()
        || matches!(
            request,
            Deliver(_)
                | OutboxWaits
                | Delete { .. }
                | DeleteIfMalformed
                // A repeat of the step that brought the deletion from a backup.
                | Restore(_, RestoreStep::Check(_) | RestoreStep::Probe | RestoreStep::Seal | RestoreStep::Open(_))
                | Status
                | Backlog
                | Figures
                | Usage(_)
                | ReportUsage(_)
                | Unwatch { .. }
                | RenewChannel
        )
}

impl Shard {
    /// Refuses a call that a deletion or a restore has shut out, or that is for another tenant.
    pub(in crate::shard) fn check_tenancy(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        request: &Request,
        issued: Option<Issued>,
    ) -> Result<()> {
        let is_shut_out =
            self.life.deletions.under_way.contains_key(space) && !goes_on_during_a_deletion(request);
        if is_shut_out {
            // The admin is told of the deletion, whichever tenant was meant.
            self.check_caller(context, space, issued.filter(|it| matches!(it, Issued::Token(..))))?;
            return Err(being_deleted(space));
        }
        self.life.restores.check(space, request, context.now.mono)?;
        self.check_caller(context, space, issued)
    }

    fn check_caller(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        issued: Option<Issued>,
    ) -> Result<()> {
        let (ever, era) = (&self.life.deletions.ever, Era::of(context.route.generation));
        let is_first = || era.first_tenant() == 0 && (ever.is_empty() || !ever.contains(&space.space_hash()));
        let is_old =
            matches!(issued, Some(Issued::Token(_, at)) if at < self.standing.beginnings().restored_at);
        match issued {
            None => Ok(()),
            Some(issued) if is_first() && !is_old => check_tenant(issued, 0),
            Some(issued) => {
                let (restored_at, now) = (self.standing.beginnings().restored_at, context.now);
                let check = |header: &Header, stored: Reader<'_>| {
                    check_issued(issued, header, era, restored_at, stored, now)
                };
                let checked = self.spaces.read(context.txn, space, check)?;
                let Some(token) = checked? else { return Ok(()) };
                self.edit_in_any_state(context, space, |edit| {
                    edit.life().bar_token(token);
                    Ok(())
                })?;
                Err(may_be_former())
            }
        }
    }

    pub(in crate::shard) fn delete(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        tenant: Option<Tenant>,
        seen: Seq,
        key: Option<Text>,
    ) -> Result<Response> {
        let was_under_way = self.life.deletions.under_way.contains_key(space);
        let (next, is_complete) = self.edit_in_any_state(context, space, |edit| {
            let next = edit.deletion().ask_for_deletion(tenant, seen, key.as_ref())?;
            Ok((next, !edit.header.is_being_deleted() || edit.tenant() != next))
        })?;
        if !was_under_way && !is_complete {
            tracing::info!(%space, "deleting a space, as the admin asked");
            self.life.restores.stop_waiting(space);
            self.waiters.refuse_all_of(space, &being_deleted(space).into_error(), &mut context.out.held);
            self.channels.close_those_watching(space);
            self.end_turn(context, space);
            self.end_line(context, space);
        }
        Ok(Response::Deleted { next, is_complete })
    }

    /// One step of one space in each tick that has the time, in turn.
    pub(in crate::shard) fn go_on_deleting(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        let Some(space) = self.life.deletions.agenda.first_due(now) else { return };
        if !context.admission.has_time_for(Chore::Upkeep) {
            return;
        }
        let written = self.written_bytes;
        let erasure = self.life.deletions.under_way.get_mut(&space).map(std::mem::take).unwrap_or_default();
        self.trim(context, &space);
        context.out.held.extend(self.outbound.withdraw_all(&space));
        // An attempt that is being broken off may still leave.
        let is_sending = self.outbound.has_any_in_flight_of(&space);
        let step = |edit: &mut Edit<'_>| {
            if edit.header.is_erasing() {
                return Ok((edit.deletion().erase(erasure)?, 0));
            }
            if !is_sending {
                edit.deletion().complete_deletion_if_drained()?;
            }
            Ok((erasure, LOOK_AGAIN_AFTER))
        };
        let (erasure, pause) = self.chore(context, &space, step).unwrap_or((Erasure::default(), RETRY_AFTER));
        context.admission.on_upkeep(self.written_bytes - written);
        if let Some(under_way) = self.life.deletions.under_way.get_mut(&space) {
            *under_way = erasure;
            self.life.deletions.agenda.set(&space, Some(now + pause));
        }
    }
}
