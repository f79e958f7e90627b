//! The oldest work of a space, for operators.

use std::cmp::Reverse;

use tidewell_model::HashMap;
use tidewell_model::backlog::{Backlog, ProgramBacklog};
use tidewell_model::outbox::OutboxSpan;

use super::Snapshot;
use crate::format::rows::{EVENTS, OUTBOX_ENDS};
use crate::format::{Span, number_in};
use crate::problem::{Result, absent_if_malformed};
use crate::rules::decode_event;

const EVENTS_READ: usize = 10_000;
const TARGETS_READ: usize = 10_000;
const BYTES_READ: usize = 64 << 20;
const ENTRIES: usize = 100;

impl Snapshot<'_> {
    pub(super) fn backlog(&self) -> Result<Backlog> {
        let mut targets = self.outbox_spans()?;
        targets.sort_by_key(|span| Reverse(span.rows));
        targets.truncate(ENTRIES);
        let programs = if self.header.pending_events == 0 { Vec::new() } else { self.oldest_programs()? };
        let (delayed_sends, http_requests) =
            (self.header.cold.schedule.timers, self.header.cold.http.requests);
        Ok(Backlog { holder: self.header.holder(), programs, targets, delayed_sends, http_requests })
    }

    fn outbox_spans(&self) -> Result<Vec<OutboxSpan>> {
        let most = if self.header.outbox_rows == 0 { 0 } else { TARGETS_READ };
        let spans = self.rows.outbox_heads(None).take(most).map(|head| {
            let (target, first) = head?;
            let ends = absent_if_malformed(self.rows.get(&OUTBOX_ENDS, &target))?;
            let (delivered, last) = (first - 1, ends.map_or(first, |ends| ends.last.number));
            let numbers = self.rows.outbox_numbers(&target, first..last + 1)?;
            Ok(OutboxSpan { rows: numbers.iter().map(|it| it.end - it.start).sum(), target, delivered, last })
        });
        spans.collect()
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
