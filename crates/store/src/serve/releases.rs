//! Reads of the library, and what a release would do to a space's pending work.

use std::collections::BTreeMap;

use tidewell_model::event::{Event, Source};
use tidewell_model::program::Manifest;
use tidewell_model::release::{KEPT_RELEASES, ReleaseAnswer, ReleaseRequest, Stranded, Summary, Work};
use tidewell_model::{Name, Text};

use super::Snapshot;
use crate::format::releases::{ADOPTED, KEPT, Kept};
use crate::format::rows::{CODE, DUE_TIMERS, DueTimer, EVENTS, PendingRequest, REQUESTS, TIMERS, Timer};
use crate::format::{Family, Row, Span, decode};
use crate::problem::{Problem, Result, absent_if_malformed};

/// Of each kind of work.
const SEARCHED_BYTES: usize = 64 << 20;

/// The programs that a release changes, with what each handles before and after. One that it removes has nothing after.
struct Search {
    changed: BTreeMap<Name, (Manifest, Option<Manifest>)>,
    found: BTreeMap<(Work, Name, Text), u64>,
}

impl Search {
    fn look_at(&mut self, kind: Work, program: &Name, stream: &str, is_trigger: bool) {
        let handles = |manifest: &Manifest| match is_trigger {
            true => manifest.triggers.iter().any(|it| it == stream),
            false => manifest.streams.iter().any(|it| it.as_str() == stream),
        };
        if self.changed.get(program).is_some_and(|(old, new)| handles(old) && !new.iter().any(handles)) {
            self.note(kind, program, stream);
        }
    }

    fn note(&mut self, kind: Work, program: &Name, stream: &str) {
        *self.found.entry((kind, program.clone(), stream.into())).or_default() += 1;
    }

    fn look_at_timer(&mut self, space: &Name, Timer { sender, target, letter, .. }: Timer) {
        // A program's delayed sends go with it.
        if self.changed.get(&sender).is_some_and(|(_, new)| new.is_none()) {
            return self.note(Work::Timer, &letter.program, &letter.stream);
        }
        if target == *space {
            self.look_at(Work::Timer, &letter.program, &letter.stream, false);
        }
        letter.reply_to.iter().for_each(|it| self.look_at(Work::Reply, &sender, &it.stream, false));
    }
}

impl Snapshot<'_> {
    pub(super) fn release(&self, request: &ReleaseRequest) -> Result<Option<ReleaseAnswer>> {
        Ok(Some(match request {
            ReleaseRequest::Code(hash) => {
                let lost = || {
                    Problem::not_found(format!(
                        "the cluster has lost the code {hash}: deploy its release again"
                    ))
                };
                ReleaseAnswer::Code(self.rows.get(&CODE, hash)?.ok_or_else(lost)?)
            }
            ReleaseRequest::Get(prefix, number) => {
                let newest = self.history(prefix, 1)?.first().map_or(0, |it| it.number);
                let kept = self.rows.get(&KEPT, &(prefix.clone(), (0, *number)))?;
                let absent = || {
                    Problem::not_found(format!(
                        "the prefix {prefix:?} has no release {number} among its last {KEPT_RELEASES}"
                    ))
                };
                ReleaseAnswer::Release(
                    kept.filter(|_| number + KEPT_RELEASES > newest).ok_or_else(absent)?.release,
                )
            }
            ReleaseRequest::History(prefix) => ReleaseAnswer::History(self.history(prefix, u64::MAX)?),
            ReleaseRequest::Stranded { programs, is_release } => self.stranded_by(programs, *is_release)?,
            ReleaseRequest::Own(name) => {
                let adopted = absent_if_malformed(self.rows.get(&ADOPTED, &()))?.unwrap_or_default();
                let layers = self.rows.layers(name, self.rows.program(name)?.as_ref(), &adopted)?;
                ReleaseAnswer::Own(layers.and_then(|it| it.own_fields()))
            }
            _ => return Ok(None),
        }))
    }

    fn history(&self, prefix: &Text, most: u64) -> Result<Vec<Summary>> {
        let mut all = Vec::new();
        self.rows.scan(&KEPT, &Span::under(&(prefix.clone(), 0u8)).reversed(true), |_, row| {
            all.extend(decode(row).map(|Kept { release, created_at }| Summary::of(&release, created_at)));
            Ok((all.len() as u64) < most)
        })?;
        Ok(all)
    }

    fn stranded_by(&self, programs: &BTreeMap<Name, Manifest>, is_release: bool) -> Result<ReleaseAnswer> {
        let adopted = absent_if_malformed(self.rows.get(&ADOPTED, &()))?.unwrap_or_default();
        let mut search = Search { changed: BTreeMap::new(), found: BTreeMap::new() };
        for name in programs
            .keys()
            .chain(adopted.programs.keys().filter(|it| is_release && adopted.live(it).is_some()))
        {
            if let Some(old) = absent_if_malformed(self.rows.program(name))? {
                let new = programs.get(name).cloned();
                search.changed.insert(name.clone(), (old.program.manifest, new));
            }
        }
        let (header, space, all) = (self.header, self.rows.space, Span::all());
        let mut is_partial = false;
        if header.pending_events > 0 {
            is_partial |= self.search(&EVENTS, &Span::all().from(&header.first_event), |event: Event| {
                let is_trigger = matches!(event.source, Source::Change | Source::Gap(_));
                if event.source != Source::Timers {
                    search.look_at(Work::Event, &event.program, &event.stream, is_trigger);
                }
            })?;
        }
        if header.cold.schedule.timers > 0 {
            is_partial |= self.search(&TIMERS, &all, |timer| search.look_at_timer(space, timer))?;
            is_partial |=
                self.search(&DUE_TIMERS, &all, |it: DueTimer| search.look_at_timer(space, it.timer))?;
        }
        if header.cold.http.requests > 0 {
            is_partial |= self.search(&REQUESTS, &all, |PendingRequest { program, request, .. }| {
                for stream in request.reply_to.iter().map(|it| &it.stream).chain(&request.policy().stream_to)
                {
                    search.look_at(Work::Reply, &program, stream, false);
                }
            })?;
        }
        let stranded = |((kind, program, stream), count)| Stranded { kind, program, stream, count };
        Ok(ReleaseAnswer::Stranded(search.found.into_iter().map(stranded).collect(), is_partial))
    }

    /// True if it has stopped early.
    fn search<K, R: Row, O>(
        &self,
        family: &Family<K, R, O>,
        span: &Span,
        mut visit: impl FnMut(R),
    ) -> Result<bool> {
        let mut bytes = 0;
        self.rows.scan(family, span, |_, row| {
            decode(row).into_iter().for_each(&mut visit);
            bytes += row.len();
            Ok(bytes < SEARCHED_BYTES)
        })?;
        Ok(bytes >= SEARCHED_BYTES)
    }
}
