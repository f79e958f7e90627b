//! Lists of delayed sends, of schedules and of HTTP requests. A malformed one is left out, and fails when it is due.

use tidewell_model::UnixMs;
use tidewell_model::backlog::{Pending, PendingEffect, PendingKind};
use tidewell_model::event::EventId;
use tidewell_model::load::Page;
use tidewell_model::outbox::Policy;
use tidewell_model::request::Response;

use super::Snapshot;
use crate::format::rows::{
    DISCARDED_TIMERS, HELD, NextTick, OPEN, PendingRequest, REQUESTS, TICKS, TIMERS, Timer, TimerKey,
};
use crate::format::{Span, decode, pair_in};
use crate::problem::Result;

impl Snapshot<'_> {
    /// A held timer is listed among the others, under the date that it is expected to get.
    fn timers(&self, after: Option<TimerKey>, limit: u32) -> Result<Page<Pending>> {
        let dated =
            self.timers_in(&Span::all().after(after.as_ref()).before(Some(&HELD)), limit, |due| due)?;
        let Some(stopwatch) = self.header.cold.schedule.stopwatch else { return Ok(dated) };
        let held = after
            .map(|(date, number)| (HELD.saturating_add(stopwatch.reading_at(date)).min(OPEN - 1), number));
        let span = Span::all().after(Some(&held.unwrap_or((HELD, 0)))).before(Some(&OPEN));
        let pages = [dated, self.timers_in(&span, limit, |due| stopwatch.date_of(due - HELD))?];
        let end =
            pages.iter().filter(|page| page.more).filter_map(|page| Some(page.items.last()?.place)).min();
        let mut items = Vec::from_iter(pages.into_iter().flat_map(|page| page.items));
        items.retain(|item| end.is_none_or(|end| item.place <= end));
        items.sort_by_key(|item| item.place);
        let most = limit.max(1) as usize;
        let more = end.is_some() || items.len() > most;
        items.truncate(most);
        Ok(Page { items, more })
    }

    fn timers_in(&self, span: &Span, limit: u32, date_of: impl Fn(u64) -> UnixMs) -> Result<Page<Pending>> {
        self.page(&TIMERS, span, limit, |key, row| {
            let Some(timer_key) = pair_in(key) else { return Ok(None) };
            let is_cancelled = self.rows.has(&DISCARDED_TIMERS, &timer_key)?;
            Ok(Some(timer_key).filter(|_| !is_cancelled).zip(decode(row)).map(
                |((due, number), Timer { sender, key, target, letter, .. })| {
                    let (due, to) = (date_of(due), format!("{target}/{}/{}", letter.program, letter.stream));
                    let what =
                        PendingEffect::Timer { key, to, payload: letter.payload, cancel_in_doubt: false };
                    Pending { due, place: (due, number), program: sender, what }
                },
            ))
        })
    }

    pub(super) fn pending(
        &self,
        kind: PendingKind,
        after: Option<(UnixMs, u64)>,
        limit: u32,
    ) -> Result<Response> {
        let span = Span::all().after(after.as_ref());
        let page = match kind {
            PendingKind::Timers => self.timers(after, limit),
            PendingKind::Schedules => self.page(&TICKS, &span, limit, |key, row| {
                Ok(pair_in(key).zip(decode(row)).map(|(place, NextTick { program, schedule, due, .. })| {
                    Pending { due, place, program, what: PendingEffect::Tick(schedule) }
                }))
            }),
            PendingKind::Requests => self.page(&REQUESTS, &span, limit, |key, row| {
                Ok(pair_in(key).zip(decode(row)).map(|((due, seq), pending)| {
                    let PendingRequest { leadership, program, request, tries, .. } = pending;
                    let id = EventId::Local { space: self.rows.space.clone(), seq, leadership };
                    let url = request.url.shown().into();
                    let (Policy { key, limit, .. }, method) = (request.policy().clone(), request.method);
                    let what = match key.is_some() || limit.is_some() {
                        true => PendingEffect::RequestWithPolicy { id, method, url, tries, key, limit },
                        false => PendingEffect::Request { id, method, url, tries },
                    };
                    Pending { due, place: (due, seq), program, what }
                }))
            }),
        };
        page.map(Response::Pending)
    }
}
