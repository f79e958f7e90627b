//! Takes the steps of restores, and keeps all others out of the spaces that they have closed.

use std::collections::BTreeMap;

use tidewell_model::backup::{RestoreStep, Restoring, being_restored};
use tidewell_model::request::Request;
use tidewell_model::{Name, Text};

use super::Shard;
use crate::Context;
use crate::problem::{Problem, Result};

#[derive(Debug, Default)]
pub struct Restores {
    closed: BTreeMap<Name, Restoring>,
}

impl Restores {
    pub fn track(&mut self, space: &Name, restoring: Option<Restoring>) {
        match restoring {
            Some(restoring) => self.closed.insert(space.clone(), restoring),
            None => self.closed.remove(space),
        };
    }

    pub fn has_closed(&self, space: &Name) -> bool {
        self.closed.contains_key(space)
    }

    pub fn furthest(&self) -> Option<(Restoring, Name)> {
        self.closed.iter().map(|(space, restoring)| (*restoring, space.clone())).max()
    }

    /// A former holder is told that it is one, an operator may look or give up, and a channel serves other spaces too.
    pub fn check(&self, space: &Name, request: &Request) -> Result<()> {
        use Request::*;
        match (self.closed.get(space), request) {
            (None, _)
            | (_, Restore(..) | Status | Figures | Unwatch { .. } | RenewChannel)
            | (Some(Restoring::PutBack(_)), Delete { .. }) => Ok(()),
            _ if request.lease().is_some() => Ok(()),
            _ => Err(Problem::Refused(being_restored(space))),
        }
    }
}

impl Shard {
    pub(super) fn restore(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        id: u64,
        step: RestoreStep,
    ) -> Result<Option<Text>> {
        let was_closed = self.restores.has_closed(space);
        let stopped_at = self.edit_in_any_state(context, space, |edit| edit.restore(id, step))?;
        if !was_closed && self.restores.has_closed(space) {
            self.channels.close_those_watching(space);
            self.end_turn(context, space);
        }
        Ok(stopped_at)
    }
}
