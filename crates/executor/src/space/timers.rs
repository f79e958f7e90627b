//! All that a space does at a set time.

use tidewell_model::Millis;

use super::Space;
use super::life::IDLE_UNDER_PRESSURE;
use crate::context::Context;

#[derive(Clone, Copy)]
enum Wakeup {
    Repair,
    Wave,
    Contention,
    Rest,
    Grants,
    Query,
    Watches,
    Stuck,
    Refused,
    Patience,
    Confined,
    Load,
    Rerun,
    Usage,
    Idle,
}

/// When any is due, all act in this order, each on what is due of its own.
const WAKEUPS: [Wakeup; 15] = {
    use Wakeup::*;
    [
        Repair, Wave, Contention, Rest, Grants, Query, Watches, Stuck, Refused, Patience, Confined, Load,
        Rerun, Usage, Idle,
    ]
};

impl Space {
    pub fn next_timer(&self, cx: &Context) -> Millis {
        WAKEUPS.into_iter().filter_map(|wakeup| self.due_at(cx, wakeup)).fold(Millis::MAX, Millis::min)
    }

    #[inline]
    fn due_at(&self, cx: &Context, wakeup: Wakeup) -> Option<Millis> {
        match wakeup {
            Wakeup::Repair => self.view.repair_at(),
            Wakeup::Wave => self.waves.next_timer(),
            Wakeup::Contention => self.is_contended().then(|| self.contention.next_timer(&self.scheduler))?,
            Wakeup::Rest => self.scheduler.next_rest_ends_at(),
            Wakeup::Grants => self.scheduler.next_look_at_grants(),
            Wakeup::Query => self.reads.used()?.next_deadline(),
            Wakeup::Watches => self.watches.used()?.next_timer_of_watches(&self.view, &self.scheduler, cx),
            Wakeup::Stuck => self.graph.retry_at(),
            Wakeup::Refused => self.graph.refusals_end_at(),
            Wakeup::Confined => self.graph.followers().confined_give_way_at,
            Wakeup::Patience => self.graph.followers().patience_ends_at,
            Wakeup::Load => self.view.loader().used()?.next_retry_at(),
            Wakeup::Rerun => self.scheduler.next_rerun_at(),
            Wakeup::Usage => self.tally.due_at(),
            Wakeup::Idle => Some(self.last_active.saturating_add(self.idle_after(cx))),
        }
    }

    pub fn on_timer(&mut self, cx: &mut Context) {
        self.shrink();
        for wakeup in WAKEUPS {
            let is_due = self.due_at(cx, wakeup).is_some_and(|at| at <= cx.now);
            match wakeup {
                Wakeup::Repair => self.view.repair_if_due(cx.now),
                Wakeup::Wave => self.resend_wave_if_due(cx),
                Wakeup::Contention if self.is_contended() => {
                    self.contention.lift_shields(&self.view, &mut self.scheduler, cx.now);
                    self.contention.prolong_turn_if_due(&self.view, &self.scheduler, cx);
                }
                Wakeup::Rest => self.scheduler.end_rests(cx.now),
                Wakeup::Grants if is_due => self.scheduler.revoke_idle_grants(&mut self.view, cx),
                Wakeup::Query if self.reads.is_used() => self.answerer().drop_abandoned_queries(cx),
                Wakeup::Watches if self.watches.is_used() => self.watches.on_timer_of_watches(&self.view, cx),
                Wakeup::Stuck if is_due => self.graph.probe_stuck_nodes(&mut self.view),
                Wakeup::Patience if is_due => self.deriver().go_on_without_slow_values(cx.now),
                Wakeup::Refused if is_due => self.deriver().retry_refused_values(),
                Wakeup::Confined if is_due => {
                    self.deriver().go_on_without_confined_followers(cx.now);
                    self.waves.send_no_later_than(cx.now);
                }
                Wakeup::Usage if is_due => self.tally.report_usage_if_old(&self.view, cx),
                Wakeup::Idle if is_due => {
                    self.last_active = cx.now;
                    self.release_if_idle(cx);
                }
                // The flush that follows retries loads, and the work reruns queries.
                Wakeup::Load
                | Wakeup::Rerun
                | Wakeup::Contention
                | Wakeup::Grants
                | Wakeup::Query
                | Wakeup::Watches
                | Wakeup::Stuck
                | Wakeup::Refused
                | Wakeup::Patience
                | Wakeup::Confined
                | Wakeup::Usage
                | Wakeup::Idle => {}
            }
        }
    }

    /// A lease that has had no job may have been granted for a query, which is still on its way.
    fn idle_after(&self, cx: &Context) -> Millis {
        cx.config.idle_after.max(if self.scheduler.last_job().0 == 0 { IDLE_UNDER_PRESSURE } else { 0 })
    }
}
