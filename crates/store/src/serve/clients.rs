//! Clients' reads.

use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::load::Versioned;
use tidewell_model::outbox::Mark;
use tidewell_model::request::{Docs, Response, Selection};
use tidewell_model::watch::Target;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, ErrorCode, Name, Text, limits};

use super::{Room, Snapshot};
use crate::format::releases::ADOPTED;
use crate::format::rows::{
    CODE, EVENTS, FAILURES, FailureRow, Installed, LOG_LINES, LOGS, MARKS, PREVIOUS, SPARED_LOGS, values_of,
};
use crate::format::{Span, decode, encoded_size, number_in};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::{find_event, no_such_event, no_such_program};

/// A read of named ids cannot be cut into pages.
const MAX_READ_BYTES: usize = 32 << 20;

pub fn involves_derived_values(selection: &Selection) -> bool {
    match selection {
        Selection::Ids(ids) => ids.iter().any(DocId::is_derived),
        Selection::List { range, .. } => range.prefix.starts_with('@'),
        Selection::Targets(targets) => targets.iter().any(Target::is_derived),
        Selection::Query(_) => true,
    }
}

impl Snapshot<'_> {
    pub(super) fn read(&self, selection: &Selection, room: &mut Room<'_>) -> Result<Option<Response>> {
        // A write may have committed since the leader found them current.
        if involves_derived_values(selection) && !self.header.derived_values_are_current() {
            return Ok(self.header.holder().map(Response::AskExecutor));
        }
        let mut read = Docs { seq: self.header.seq, docs: Vec::new(), more: false };
        match selection {
            Selection::Ids(ids) => {
                let mut bytes = 0;
                for id in ids {
                    let doc = self.rows.get(values_of(id), id)?;
                    bytes += encoded_size(&doc);
                    if bytes > MAX_READ_BYTES {
                        let message = format!("one read returns at most {} MiB", MAX_READ_BYTES >> 20);
                        return Err(Problem::refused(ErrorCode::LimitExceeded, message));
                    }
                    read.docs.push((id.clone(), doc));
                    if !room.has(bytes, MAX_READ_BYTES.min(bytes * ids.len() / read.docs.len())) {
                        return Ok(None);
                    }
                }
            }
            Selection::List { range, limit } => {
                let page = self.values(values_of(&range.prefix), range, false, *limit)?;
                read.docs.extend(page.items.into_iter().map(|(id, doc)| (id, Some(doc))));
                read.more = page.more;
            }
            Selection::Query(_) => return Ok(self.header.holder().map(Response::AskExecutor)),
            Selection::Targets(targets) => read.more = !self.gather(targets, &mut read, room)?,
        }
        Ok(Some(Response::Docs(read)))
    }

    /// False if there is too much. An id that is also under a prefix comes twice, which the bounds allow for.
    fn gather(&self, targets: &[Target], read: &mut Docs, room: &mut Room<'_>) -> Result<bool> {
        let mut bytes = 0;
        let mut add = |id: DocId, doc: Option<Versioned>| {
            bytes += encoded_size(&doc);
            read.docs.push((id, doc));
            bytes <= 2 * limits::WATCH_BYTES
                && read.docs.len() <= limits::WATCH_DOCS + limits::WATCH_TARGETS
                && room.has(bytes, 2 * bytes)
        };
        for target in targets {
            let mut rest = match target {
                Target::Id(id) if add(id.clone(), self.rows.get(values_of(id), id)?) => continue,
                Target::Id(_) => return Ok(false),
                Target::Prefix(prefix) => Some(IdRange::under(prefix.clone())),
            };
            while let Some(range) = rest {
                let page = self.values(values_of(&range.prefix), &range, false, limits::WATCH_DOCS as u32)?;
                let last = page.items.last().filter(|_| page.more);
                rest = last.map(|(id, _)| IdRange { above: Some(id.as_str().into()), ..range });
                if !page.items.into_iter().all(|(id, doc)| add(id, Some(doc))) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    pub(super) fn event(&self, id: &EventId, only_for: Option<&Text>) -> Result<Response> {
        let status = match find_event(self.rows, self.header, id, only_for)? {
            None if only_for.is_none() => self.pending_effect(id)?,
            status => status,
        };
        status.map(Response::Event).ok_or_else(|| no_such_event(id))
    }

    /// Searches the queue: this is asked too rarely to write an index row for every effect.
    fn pending_effect(&self, id: &EventId) -> Result<Option<EventStatus>> {
        let EventId::Effect { source, target, place } = id else { return Ok(None) };
        let has_passed = |mark: Mark| mark.covers(*place) || mark.head().number >= place.number;
        if self.header.pending_events == 0
            || target != self.rows.space
            || !self.rows.get(&MARKS, source)?.is_some_and(has_passed)
        {
            return Ok(None);
        }
        let mut found = None;
        self.rows.scan(&EVENTS, &Span::all().from(&self.header.first_event), |_, row| {
            found = EVENTS.decode(row).ok().filter(|event| event.id == *id);
            Ok(found.is_none())
        })?;
        Ok(found.map(|event| EventStatus {
            id: event.id,
            seq: event.seq,
            finished: None,
            cause: event.cause,
        }))
    }

    pub(super) fn program(&self, name: &Name) -> Result<Response> {
        let row = self.rows.program(name)?.ok_or_else(|| no_such_program(name))?;
        let Installed { program, version, annotation, .. } = row;
        let source = match self.rows.get(&CODE, &program.code)? {
            Some(code) => code.source.clone(),
            None if self.rows.get(&ADOPTED, &())?.is_some_and(|it| it.shares(program.code)) => String::new(),
            None => return Err(CODE.malformed()),
        };
        let previous = absent_if_malformed(self.rows.get(&PREVIOUS, name))?
            .map(|it| Box::new((it.code, it.config.unwrap_or_else(|| program.config.clone()))));
        Ok(Response::Program { program: Box::new(program), source, version, annotation, previous })
    }

    pub(super) fn failures(&self, after: u64, limit: u32) -> Result<Response> {
        let page = self.page(&FAILURES, &Span::all().after(Some(&after)), limit, |key, row| {
            Ok(number_in(key).zip(decode::<FailureRow>(row)).map(|(number, row)| row.listed(number)))
        });
        page.map(Response::Failures)
    }

    pub(super) fn logs(&self, after: u64, limit: u32) -> Result<Response> {
        let last = self.header.last_log;
        let mut page =
            self.page(&SPARED_LOGS, &Span::all().after(Some(&after)), limit, |_, row| Ok(decode(row)))?;
        let mut bytes = encoded_size(&page.items);
        for number in after.min(last).max(last.saturating_sub(LOG_LINES)) + 1..=last {
            page.more |= self.is_full(&page, bytes, limit);
            if page.more {
                break;
            }
            let entry = absent_if_malformed(self.rows.get(&LOGS, &(number % LOG_LINES)))?;
            bytes += encoded_size(&entry);
            page.items.extend(entry);
        }
        Ok(Response::Logs(page))
    }
}
