//! What the leader does about holders that are gone, crowded or silent.

use tidewell_model::{Name, mark};

use super::Overdue;
use crate::Context;
use crate::executors::HolderState;
use crate::shard::{Shard, report};

const GRANTS_PER_TICK: usize = 512;

impl Shard {
    /// For a new leader, so that no lease outlasts its leadership for want of a request.
    pub fn end_inherited_leases(&mut self, context: &mut Context<'_>) {
        for space in self.leases.granted_before(self.leadership) {
            self.chore(context, &space, |_| Ok(()));
        }
    }

    fn move_lease(&mut self, context: &mut Context<'_>, space: &Name) {
        self.leases.count_move(space);
        if let Err(problem) = self.revoke(context, space) {
            report(context, space, problem);
        }
    }

    pub(in crate::shard) fn check_holders(&mut self, context: &mut Context<'_>) {
        let (now, executors) = (context.now.mono, context.executors);
        let Some(holders) = self.leases.holders_to_check(now) else { return };
        let (mut moving, mut away) = (Vec::new(), Vec::new());
        for holder in holders {
            match executors.health(holder, now, self.standing.opened_at()) {
                HolderState::Well => {}
                HolderState::Crowded(crowding) => {
                    moving
                        .push(("their holder is crowded", self.leases.choose_to_shed(holder, now, crowding)));
                }
                HolderState::Away => away.push(holder),
                HolderState::Gone => {
                    moving.push(("their holder is gone", self.leases.displace(holder, now, GRANTS_PER_TICK)));
                }
            }
        }
        moving.push(("their leader's machine has room", self.leases.choose_to_recall(&away, now)));
        // With nobody to take them, leases stay where they are: their holder may yet come back.
        if !executors.can_grant(now) {
            return;
        }
        for (reason, spaces) in moving.into_iter().filter(|(_, spaces)| !spaces.is_empty()) {
            mark!("a lease is taken from a holder that is gone");
            tracing::info!(count = spaces.len(), reason, "moving leases");
            spaces.iter().for_each(|space| self.move_lease(context, space));
        }
        for space in [self.leases.homeless(GRANTS_PER_TICK), self.channels.homeless(GRANTS_PER_TICK)].concat()
        {
            mark!("a space that found no executor gets one");
            // Every edit grants a lease if there is work or a watcher.
            self.chore(context, &space, |_| Ok(()));
        }
    }

    pub(in crate::shard) fn nudge_quiet_spaces(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        while let Some((space, due)) = self.leases.next_due(now, context.executors) {
            if due == Overdue::Move && context.executors.can_grant(now) {
                mark!("a lease is taken from a holder that does not answer for it");
                tracing::info!(%space, reason = "its holder does not answer for it", "moving a lease");
                self.move_lease(context, &space);
            } else {
                self.chore(context, &space, |edit| {
                    edit.lease().nudge();
                    Ok(())
                });
            }
        }
    }
}
