//! Finds the targets of rows that the drain does not know of: those of an earlier leader or a backup, and those that it
//! has forgotten for lack of memory.

use std::collections::hash_map::Entry;

use tidewell_model::{HashMap, Millis, Name};

use super::MAX_RETRY;
use crate::Context;
use crate::problem::Result;
use crate::rules::Edit;
use crate::shard::Shard;
use crate::shard::agenda::Agenda;

const TARGETS_PER_ROUND: usize = 128;

#[derive(Debug, Default)]
struct TargetSearch {
    /// The last target that has been found.
    after: Option<Name>,
    /// A target before that may have been forgotten since.
    must_repeat: bool,
}

#[derive(Debug, Default)]
pub struct Unlisted {
    spaces: HashMap<Name, TargetSearch>,
    /// By the monotonic clock.
    agenda: Agenda,
}

impl Unlisted {
    pub fn add(&mut self, space: &Name, due: Millis) {
        match self.spaces.entry(space.clone()) {
            Entry::Occupied(mut entry) => entry.get_mut().must_repeat = entry.get().after.is_some(),
            Entry::Vacant(entry) => {
                entry.insert(TargetSearch::default());
                self.agenda.set(space, Some(due));
            }
        }
    }

    pub fn has(&self, space: &Name) -> bool {
        self.spaces.contains_key(space)
    }

    pub fn any(&self) -> Option<&Name> {
        self.agenda.iter().next().map(|(_, space)| space)
    }

    pub fn first_due(&self, now: Millis) -> Option<Name> {
        self.agenda.first_due(now)
    }
}

impl Shard {
    pub(super) fn list_outboxes(&mut self, context: &mut Context<'_>) {
        let (now, mut budget) = (context.now.mono, TARGETS_PER_ROUND);
        while budget > 0
            && let Some(space) = self.drain.unlisted.first_due(now)
        {
            let after = self.drain.unlisted.spaces[&space].after.clone();
            let list = |edit: &mut Edit<'_>| -> Result<Vec<_>> {
                let mut targets = Vec::new();
                while targets.len() < budget
                    && let Some(next) = edit.stored.next_target(targets.last().or(after.as_ref()).cloned())?
                {
                    targets.push(next);
                }
                Ok(targets)
            };
            let targets = self.read_outbox(context, &space, || "the space's outbox".into(), list);
            let Unlisted { spaces, agenda } = &mut self.drain.unlisted;
            match &targets {
                None => agenda.set(&space, Some(now + MAX_RETRY)),
                Some(targets) if targets.len() == budget => {
                    spaces.entry(space.clone()).or_default().after = targets.last().cloned();
                    agenda.set(&space, Some(now));
                }
                Some(_) => {
                    agenda.set(&space, None);
                    if spaces.remove(&space).is_some_and(|listing| listing.must_repeat) {
                        self.drain.unlisted.add(&space, now + MAX_RETRY);
                    }
                }
            }
            let targets = targets.unwrap_or_default();
            budget = budget.saturating_sub(targets.len() + 1);
            targets.into_iter().for_each(|target| self.drain.discover((space.clone(), target)));
        }
    }
}
