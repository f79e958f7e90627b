//! The oldest work of a space, for operators.

use std::cmp::Reverse;

use tidewell_model::HashMap;
use tidewell_model::backlog::{Backlog, ProgramBacklog};

use super::Snapshot;
use crate::format::rows::EVENTS;
use crate::format::{Span, number_in};
use crate::problem::Result;
use crate::rules::decode_event;

const EVENTS_READ: usize = 10_000;
const BYTES_READ: usize = 64 << 20;
const ENTRIES: usize = 100;

impl Snapshot<'_> {
    pub(super) fn backlog(&self) -> Result<Backlog> {
        let mut targets = self.outbox_spans(None)?.items;
        targets.sort_by_key(|span| Reverse(span.rows));
        targets.truncate(ENTRIES);
        let programs = if self.header.pending_events == 0 { Vec::new() } else { self.oldest_programs()? };
        let (delayed_sends, http_requests) =
            (self.header.cold.schedule.timers, self.header.cold.http.requests);
        Ok(Backlog { holder: self.header.holder(), programs, targets, delayed_sends, http_requests })
    }

    fn oldest_programs(&self) -> Result<Vec<ProgramBacklog>> {
        let (mut programs, mut places) = (Vec::new(), HashMap::default());
        let (mut count, mut bytes) = (0, 0);
        self.rows.scan(&EVENTS, &Span::all().from(&self.header.first_event), |key, row| {
            let event = decode_event(self.rows.space, number_in(key).ok_or_else(|| EVENTS.malformed())?, row);
            let place = *places.entry(event.program.clone()).or_insert(programs.len());
            if place == programs.len() {
                let (program, oldest, stream) = (event.program, event.id, event.stream);
                let waited_ms = self.now.wall.saturating_sub(event.accepted_at);
                programs.push(ProgramBacklog { program, pending: 0, oldest, stream, waited_ms });
            }
            programs[place].pending += 1;
            (count, bytes) = (count + 1, bytes + row.len());
            Ok(count < EVENTS_READ && bytes < BYTES_READ)
        })?;
        programs.truncate(ENTRIES);
        Ok(programs)
    }
}
