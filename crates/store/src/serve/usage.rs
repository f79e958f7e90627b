//! A page of one space's usage.

use std::collections::BTreeMap;

use tidewell_model::load::Page;
use tidewell_model::request::Response;
use tidewell_model::usage::{By, Counts, Line, Question};

use super::Snapshot;
use crate::format::usage::{HOURS, Sheet, SheetKey, first_hour_kept};
use crate::format::{Span, decode, pair_in};
use crate::problem::Result;

impl Snapshot<'_> {
    pub(super) fn usage(&self, question: &Question) -> Result<Response> {
        let Question { hours, programs, by, with_former_tenants, after, limit } = question;
        let resumed_at = after.as_ref().and_then(|line| line.hour).unwrap_or(0);
        let hours = hours.start.max(first_hour_kept(self.now.floor())).max(resumed_at)..hours.end;
        let (mut lines, limit) = (BTreeMap::<Line, Counts>::new(), *limit as usize);
        // The era matters only to a space that has never been written, and so has no usage.
        let present = self.header.tenant(Default::default());
        // It keeps one line beyond the page, and is false if no later hour can add to those.
        let mut add = |(hour, tenant): SheetKey, Sheet(sheet)| {
            let is_asked = hours.contains(&hour) && (*with_former_tenants || tenant == present);
            let hour = (*by == By::Hour).then_some(hour);
            for (program, counts) in
                sheet.into_iter().filter(|it| is_asked && it.0.starts_with(programs.as_str()))
            {
                let line = Line { hour, tenant, program: (*by != By::Space).then_some(program) };
                if Some(&line) > after.as_ref() {
                    *lines.entry(line).or_default() += counts;
                }
                if lines.len() > limit + 1 {
                    lines.pop_last();
                }
            }
            hour.is_none()
                || lines.len() <= limit
                || lines.keys().next_back().is_some_and(|last| last.hour >= hour)
        };
        for (key, sheet) in self.rows.unfolded_reports(&self.header.cold.usage)? {
            add(key, sheet);
        }
        self.rows.scan(&HOURS, &Span::all().from(&hours.start).before(Some(&hours.end)), |key, row| {
            Ok(pair_in(key).zip(decode(row)).is_none_or(|(key, sheet)| add(key, sheet)))
        })?;
        Ok(Response::Usage(Page {
            more: lines.len() > limit,
            items: lines.into_iter().take(limit).collect(),
        }))
    }
}
