//! Drops the periods that are over, and sweeps the other rows that expire.

use tidewell_model::Millis;

use super::RETRY_AFTER;
use crate::Context;
use crate::admission::Chore;
use crate::format::tables_of;
use crate::rules::{Edit, Sweep, next_expiry};
use crate::shard::Shard;

const SWEPT_ROWS_PER_TICK: usize = 2_000;
/// What starting on a space costs, counted in rows.
const COST_OF_A_SPACE: usize = 8;
const BYTES_PER_ROW: usize = 32;
/// While rows wait to expire, the age clock is written down this many times in each retention.
const AGE_RECORDS: Millis = 16;

impl Shard {
    pub(super) fn sweep(&mut self, context: &mut Context<'_>) {
        let age = self.age(context.now);
        let mut budget = SWEPT_ROWS_PER_TICK;
        while budget > 0 && context.admission.has_time_for(Chore::Upkeep) {
            let next = self
                .chores
                .sweeping
                .take()
                .or_else(|| Some((self.chores.sweeps.first_due(age)?, Sweep::default())));
            let Some((space, sweep)) = next else { break };
            let before = budget;
            let forget = |edit: &mut Edit<'_>| {
                Ok((
                    edit.expiry().leave_periods()?,
                    edit.expiry().sweep(sweep, &mut budget)?,
                    edit.header.clone(),
                ))
            };
            match self.chore(context, &space, forget) {
                Some((periods, unfinished, header)) => {
                    // The first space to leave a period drops it for all.
                    for period in periods.into_iter().filter(|&period| self.chores.expired.insert(period)) {
                        tables_of(period).into_iter().for_each(|table| context.txn.expire(table, self.range));
                    }
                    self.chores.sweeps.set(&space, next_expiry(&header, self.config.retention));
                    self.chores.sweeping = unfinished.map(|sweep| (space, sweep));
                }
                None => self.chores.sweeps.set(&space, Some(age + RETRY_AFTER)),
            }
            context.admission.on_upkeep(((before - budget) * BYTES_PER_ROW) as u64);
            budget = budget.saturating_sub(COST_OF_A_SPACE);
        }
        self.chores
            .expired
            .retain(|period| period.end().saturating_add(self.config.retention.saturating_mul(2)) > age);
        if age > self.chores.age_recorded + self.config.retention / AGE_RECORDS
            && let Some(space) = self.chores.sweeps.first_due(Millis::MAX - 1)
        {
            self.chores.age_recorded = age;
            self.chore(context, &space, |edit| {
                edit.expiry().record_age();
                Ok(())
            });
        }
    }
}
