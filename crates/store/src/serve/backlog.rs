//! The oldest work of a space, for operators.

use std::cmp::Reverse;

use tidewell_model::backlog::{Backlog, ProgramBacklog};
use tidewell_model::outbox::OutboxSpan;
use tidewell_model::{HashMap, Name};

use super::{Notes, Snapshot};
use crate::format::rows::{EVENTS, OUTBOX, OUTBOX_ENDS, OWED_EVENTS};
use crate::format::{Span, number_in};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::decode_event;

const EVENTS_READ: usize = 10_000;
const TARGETS_READ: usize = 10_000;
const BYTES_READ: usize = 64 << 20;
const ENTRIES: usize = 100;

impl Snapshot<'_> {
    pub(super) fn backlog(&self, notes: &mut Notes) -> Result<Backlog> {
        let (mut targets, mut programs, mut unreadable) = (Vec::new(), Vec::new(), Vec::new());
        // An earlier copy passes the whole request on.
        let mut do_without = |problem: Problem, records: String| {
            notes.note(&problem);
            unreadable.push(records);
            if self.is_last_copy { Ok(()) } else { Err(problem) }
        };
        let mut after = None;
        for _ in 0..if self.header.outbox_rows == 0 { 0 } else { TARGETS_READ } {
            let next = self.rows.next_target(after);
            after = next.or_else(|it| do_without(it, "the space's outbox".into()).map(|()| None))?;
            let Some(target) = &after else { break };
            match self.outbox_span(target) {
                Ok(span) => targets.extend(span),
                Err(problem) => do_without(problem, format!("the effects for {target:?}"))?,
            }
        }
        targets.sort_by_key(|span| Reverse(span.rows));
        targets.truncate(ENTRIES);
        if self.header.pending_events > 0 || self.header.cold.setup.deferral.is_some() {
            match self.oldest_programs() {
                Ok(oldest) => programs = oldest,
                Err(problem) => do_without(problem, "the space's queued events".into())?,
            }
        }
        unreadable.truncate(ENTRIES);
        let (delayed_sends, http_requests) =
            (self.header.cold.schedule.timers, self.header.cold.http.requests);
        Ok(Backlog {
            holder: self.header.holder(),
            programs,
            targets,
            delayed_sends,
            http_requests,
            unreadable,
        })
    }

    fn outbox_span(&self, target: &Name) -> Result<Option<OutboxSpan>> {
        let Some(first) = self.rows.first_outbox_row(target, 0)? else { return Ok(None) };
        let target = target.clone();
        self.rows.get(&OUTBOX, &(target.clone(), first))?;
        let ends = absent_if_malformed(self.rows.get(&OUTBOX_ENDS, &target))?;
        let (delivered, last) = (first - 1, ends.map_or(first, |ends| ends.last.number));
        let numbers = self.rows.outbox_numbers(&target, first..last + 1)?;
        Ok(Some(OutboxSpan {
            rows: numbers.iter().map(|it| it.end - it.start).sum(),
            target,
            delivered,
            last,
        }))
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
        for (program, pending) in absent_if_malformed(self.rows.get(&OWED_EVENTS, &()))?.unwrap_or_default() {
            match places.get(&program) {
                Some(&place) => programs[place].pending += pending,
                None => programs.push(ProgramBacklog::only_deferred(self.rows.space, program, pending)),
            }
        }
        programs.truncate(ENTRIES);
        Ok(programs)
    }
}
