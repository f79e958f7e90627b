//! Takes the steps of restores, and keeps all others out of the spaces that they have closed.

use std::collections::BTreeMap;

use tidewell_model::backup::{Plan, PutBack, RestoreStep, Restoring, being_restored};
use tidewell_model::request::Request;
use tidewell_model::{ErrorCode, Millis, Name, Text};

use crate::Context;
use crate::problem::{Problem, Result};
use crate::rules::Progress;
use crate::shard::{Shard, report};

/// Longer than the command waits before it asks again.
const CLOSING: Millis = 1_000;

#[derive(Debug, Default)]
pub struct Restores {
    closed: BTreeMap<Name, Restoring>,
    /// Those that could not be closed yet, until when their writers are kept off, and for which restore.
    closing: BTreeMap<Name, (Millis, (u64, Option<Plan>))>,
    /// Of the present restore of each.
    progress: BTreeMap<Name, Progress>,
}

impl Restores {
    pub fn track(&mut self, space: &Name, restoring: Option<Restoring>) {
        if self.closed.get(space) != restoring.as_ref() {
            self.progress.remove(space);
        }
        match restoring {
            Some(restoring) => self.closed.insert(space.clone(), restoring),
            None => self.closed.remove(space),
        };
    }

    pub fn stop_waiting(&mut self, space: &Name) {
        self.closing.remove(space);
    }

    pub fn has_closed(&self, space: &Name) -> bool {
        self.closed.contains_key(space)
    }

    pub fn is_putting_back(&self, space: &Name) -> bool {
        matches!(self.closed.get(space), Some(Restoring::PutBack(_)))
    }

    pub fn waiting_to_close(&self, space: &Name, now: Millis) -> Option<(u64, Option<Plan>)> {
        self.closing.get(space).filter(|(until, _)| now < *until).map(|(_, id)| *id)
    }

    pub fn furthest(&self) -> Option<(Restoring, Name)> {
        self.closed.iter().map(|(space, restoring)| (*restoring, space.clone())).max()
    }

    /// A former holder is told that it is one, an operator may look or give up, and channels and deliveries serve other spaces too.
    /// In a whole restore there is nothing to look at yet, not even a tenant.
    pub fn check(&self, space: &Name, request: &Request, now: Millis) -> Result<()> {
        use Request::*;
        match (self.closed.get(space), request) {
            (None, Post { .. } | PostAll(_) | Hook(_) | Commit(_) | Guarded(..))
                if self.waiting_to_close(space, now).is_some() =>
            {
                Err(Problem::Refused(being_restored(space)))
            }
            (None, _)
            | (_, Restore(..) | Unwatch { .. } | RenewChannel | Deliver(_) | ReportUsage(_))
            | (
                Some(Restoring::PutBack(_)),
                Delete { .. } | DeleteIfMalformed | Status | Figures | Usage(_),
            ) => Ok(()),
            _ if request.lease().is_some() => Ok(()),
            _ => Err(Problem::Refused(being_restored(space))),
        }
    }
}

impl Shard {
    /// Follows a wave. By the command's next try, handlers would have put the derived values behind again.
    pub(in crate::shard) fn close_if_caught_up(&mut self, context: &mut Context<'_>, space: &Name) {
        if let Some((id, plan)) = self.life.restores.waiting_to_close(space, context.now.mono)
            && self.header(context, space).is_ok_and(|header| !header.barrier().keeps_off(true))
            && let Err(problem) = self.restore(context, space, id, PutBack::Close.under(plan))
        {
            report(context, space, problem);
        }
    }

    pub(in crate::shard) fn restore(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        id: u64,
        step: RestoreStep,
    ) -> Result<Option<Text>> {
        let was_closed = self.life.restores.has_closed(space);
        let closing = match step {
            RestoreStep::PutBack(PutBack::Close) => Some((id, None)),
            RestoreStep::Planned(plan, ref step) if **step == PutBack::Close => Some((id, Some(plan))),
            _ => None,
        };
        let (now, mut progress) =
            (context.now.mono, self.life.restores.progress.get(space).cloned().unwrap_or_default());
        let result =
            self.edit_in_any_state(context, space, |edit| edit.restore().take_step(id, step, &mut progress));
        self.life.restores.closing.retain(|other, (until, _)| other != space && now < *until);
        // It waits for derived values, which steady writers could keep behind for ever.
        if let Some(closing) = closing
            && matches!(&result, Err(Problem::Refused(error)) if error.code == ErrorCode::Unavailable)
        {
            self.life.restores.closing.insert(space.clone(), (now + CLOSING, closing));
        }
        let stopped_at = result?;
        if closing.is_none() && self.life.restores.is_putting_back(space) {
            self.life.restores.progress.insert(space.clone(), progress);
        }
        if was_closed && !self.life.restores.has_closed(space) {
            self.bring_to_its_release(context, space);
        }
        if !was_closed && self.life.restores.has_closed(space) {
            self.channels.close_those_watching(space);
            self.end_turn(context, space);
            self.end_line(context, space);
        }
        Ok(stopped_at)
    }
}
