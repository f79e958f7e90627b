//! Lists of delayed sends and of HTTP requests. A malformed one is left out, and fails when it is due.

use tidewell_model::UnixMs;
use tidewell_model::backlog::{Pending, PendingEffect, PendingKind};
use tidewell_model::event::EventId;
use tidewell_model::request::Response;

use super::Snapshot;
use crate::format::rows::{HELD, PendingRequest, REQUESTS, TIMERS, Timer};
use crate::format::{Span, decode, pair_in};
use crate::problem::Result;

impl Snapshot<'_> {
    pub(super) fn pending(
        &self,
        kind: PendingKind,
        after: Option<(UnixMs, u64)>,
        limit: u32,
    ) -> Result<Response> {
        let span = Span::all().after(after.as_ref());
        let page = match kind {
            PendingKind::Timers => self.page(&TIMERS, &span, limit, |key, row| {
                Ok(pair_in(key).zip(decode(row)).map(
                    |((due, number), Timer { sender, key, target, letter, .. })| {
                        let to = format!("{target}/{}/{}", letter.program, letter.stream);
                        let what = PendingEffect::Timer { key, to, payload: letter.payload };
                        let held = self.header.stopwatch.zip(due.checked_sub(HELD));
                        let date = held.map_or(due, |(stopwatch, reading)| stopwatch.date_of(reading));
                        Pending { due: date, place: (due, number), program: sender, what }
                    },
                ))
            }),
            PendingKind::Requests => self.page(&REQUESTS, &span, limit, |key, row| {
                Ok(pair_in(key).zip(decode(row)).map(|((due, seq), pending)| {
                    let PendingRequest { leadership, program, request, tries, .. } = pending;
                    let id = EventId::Local { space: self.rows.space.clone(), seq, leadership };
                    let url = request.url.shown().into();
                    let what = PendingEffect::Request { id, method: request.method, url, tries };
                    Pending { due, place: (due, seq), program, what }
                }))
            }),
        };
        page.map(Response::Pending)
    }
}
