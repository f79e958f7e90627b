//! What spaces have added while they were short of room, kept until they have room again.

use tidewell_model::{HashMap, Millis, Name};

use crate::Context;
use crate::rules::{Edit, Overdraft};
use crate::shard::agenda::Agenda;
use crate::shard::{Shard, report};

const LOOK_EVERY: Millis = 500;
const LOOKS_PER_TICK: usize = 16;

#[derive(Debug, Default)]
pub struct Overdrafts {
    by_space: HashMap<Name, Overdraft>,
    looks: Agenda,
}

impl Overdrafts {
    pub fn of(&self, space: &Name) -> Overdraft {
        self.by_space.get(space).copied().unwrap_or_default()
    }

    pub fn set(&mut self, space: &Name, overdraft: Overdraft, now: Millis) {
        if self.by_space.insert(space.clone(), overdraft).is_none() {
            self.looks.set(space, Some(now + LOOK_EVERY));
        }
    }
}

impl Shard {
    pub(in crate::shard) fn look_at_overdrafts(&mut self, context: &mut Context<'_>) {
        for _ in 0..LOOKS_PER_TICK {
            let Some(space) = self.quota.overdrafts.looks.first_due(context.now.mono) else { return };
            self.quota.overdrafts.looks.set(&space, Some(context.now.mono + LOOK_EVERY));
            self.end_overdraft_if_room(context, &space);
        }
    }

    pub(in crate::shard) fn end_overdraft_if_room(&mut self, context: &mut Context<'_>, space: &Name) {
        let Some(&overdraft) = self.quota.overdrafts.by_space.get(space) else { return };
        if self.range.contains(space.space_hash()) {
            let has_room = |edit: &mut Edit<'_>| {
                if edit.quota().is_short_of_room()? {
                    return Ok(false);
                }
                edit.quota().renew_allowance();
                overdraft.refused_share.map_or(Ok(true), |it| edit.quota().has_share_for(it))
            };
            if self.chore(context, space, has_room) != Some(true) {
                return;
            }
            if (overdraft.has_stopped_derived || overdraft.refused_share.is_some())
                && let Err(problem) = self.revoke(context, space)
            {
                report(context, space, problem);
                return;
            }
        }
        self.quota.overdrafts.by_space.remove(space);
        self.quota.overdrafts.looks.set(space, None);
    }
}
