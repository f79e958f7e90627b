//! Takes reports of usage in, and lets them expire.

use tidewell_model::Name;
use tidewell_model::usage::Report;

use super::RETRY_AFTER;
use crate::Context;
use crate::problem::Result;
use crate::rules::Edit;
use crate::shard::{Shard, report};

const EXPIRIES_PER_TICK: usize = 4;

impl Shard {
    pub(in crate::shard) fn take_usage(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        usage: &Report,
    ) -> Result<()> {
        let take = |edit: &mut Edit<'_>| {
            edit.quota().waive();
            edit.usage().take_usage(usage)
        };
        match self.life.restores().has_closed(space) {
            true => self.edit_in_any_state(context, space, take),
            false => self.edit_and_stay_open(context, space, take),
        }
    }

    pub(in crate::shard) fn expire_usage(&mut self, context: &mut Context<'_>) {
        let now = context.now.floor();
        for _ in 0..EXPIRIES_PER_TICK {
            let Some(space) = self.chores.usage_expiries.first_due(now) else { return };
            let expire = |edit: &mut Edit<'_>| {
                edit.quota().waive();
                edit.usage().expire_usage()
            };
            if let Err(problem) = self.edit_in_any_state(context, &space, expire) {
                report(context, &space, problem);
                self.chores.usage_expiries.set(&space, Some(now + RETRY_AFTER));
            }
        }
    }
}
