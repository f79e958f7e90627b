//! What a shard has yet to do, for a test that moves the wall clock itself.

use tidewell_model::{Name, UnixMs};

use super::Shard;
use crate::Context;

#[derive(Debug, Default)]
pub struct Outlook {
    /// One of the spaces with work that needs no time to pass.
    pub busy: Option<Name>,
    /// Nothing that waits for the wall clock is due before this.
    pub next: Option<(UnixMs, Name)>,
    /// The spaces that may have failures.
    pub failing: Vec<Name>,
}

impl Shard {
    /// Adds this shard's part. Whatever waits for the wall clock must show here, as all in `timers` does.
    pub fn look_ahead(&mut self, context: &mut Context<'_>, outlook: &mut Outlook) {
        self.read_more_headers(context, usize::MAX);
        let mut next = outlook.next.take().into_iter().chain(self.chores.next_timer().cloned()).min();
        for (_, space) in Vec::from_iter(self.outbound.agenda.iter().cloned()) {
            let Ok(header) = self.header(context, &space) else { continue };
            if header.cold.http.requests > 0 {
                let due = self.outbound.known_until(&space).unwrap_or(header.cold.http.request_floor);
                // That agenda goes by the monotonic clock, which has not moved along.
                if due <= context.now.wall {
                    self.outbound.agenda.set(&space, Some(0));
                }
                next = next.into_iter().chain([(due, space)]).min();
            }
        }
        let limited = self.outbound.next_look_at_limits().map(|(at, space)| (at, space.clone()));
        next = next.into_iter().chain(limited).min();
        outlook.next = next;
        self.line_up_for_releases(context.now.mono);
        let busy = || {
            let working = self.leases.any_busy().or(self.outbound.any_busy()).or(self.drain.any_source());
            working.or(self.rollout.any_moving()).cloned()
        };
        outlook.busy = outlook.busy.take().or_else(busy).or_else(|| self.chores.any_owing_space());
        outlook.failing.extend(self.overview.failing().iter().cloned());
    }
}
