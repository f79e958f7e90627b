//! The source's side of effects: numbering rows for each target, and deleting delivered ones.

use std::ops::Range;

use tidewell_model::Name;
use tidewell_model::era::Era;
use tidewell_model::feed::FeedItem;
use tidewell_model::hops::Hops;
use tidewell_model::outbox::{OutboxRow, Parcel};

use crate::format::rows::{OUTBOX, OUTBOX_ENDS, OutboxEnds};
use crate::format::{Reader, Span};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// The rows that one edit adds for one target.
pub(in crate::rules) struct Outgoing {
    ends: OutboxEnds,
    rows: Vec<OutboxRow>,
}

impl Reader<'_> {
    /// Visits the numbers of the rows between these ends, as ranges.
    fn outbox_numbers(
        &self,
        target: &Name,
        OutboxEnds { delivered, last }: OutboxEnds,
        mut visit: impl FnMut(Range<u64>),
    ) -> Result<()> {
        if Era::of_number(delivered) == Era::of_number(last) {
            visit(delivered + 1..last + 1);
            return Ok(());
        }
        let key = |number| (target.clone(), number);
        let span = Span::under(target).after(Some(&key(delivered))).before(Some(&key(last + 1)));
        self.scan(&OUTBOX, &span, |key, _| {
            if let Some(number) = key.last_chunk().copied().map(u64::from_be_bytes) {
                visit(number..number + 1);
            }
            Ok(true)
        })
    }

    pub fn outbox_count(&self, target: &Name, ends: OutboxEnds) -> Result<u64> {
        let mut count = 0;
        self.outbox_numbers(target, ends, |numbers| count += numbers.end - numbers.start)?;
        Ok(count)
    }
}

impl Edit<'_> {
    /// Adds a row and returns its number. If the target's numbering is lost, it lists a failure instead.
    pub(in crate::rules) fn send(
        &mut self,
        target: &Name,
        hops: Hops,
        parcel: Parcel,
    ) -> Result<Option<u64>> {
        if !self.outgoing.contains_key(target) {
            let ends = match self.outbox_ends(target) {
                Err(Problem::Malformed(kind)) => return self.report_loss(kind).map(|()| None),
                ends => ends?.unwrap_or_default(),
            };
            let ends = ends.in_era(self.setting.era);
            self.outgoing.insert(target.clone(), Outgoing { ends, rows: Vec::new() });
        }
        let Outgoing { ends, rows } = self.outgoing.get_mut(target).expect("it was just added");
        ends.last += 1;
        rows.push(OutboxRow { number: ends.last, hops, parcel });
        Ok(Some(ends.last))
    }

    /// Writes the rows that `send` has collected, and puts them on the feed.
    pub(in crate::rules) fn flush_outbox(&mut self) {
        if !self.outgoing.is_empty() && !self.has_raised_seq() {
            self.next_seq();
        }
        for (target, Outgoing { ends, rows }) in std::mem::take(&mut self.outgoing) {
            for row in &rows {
                self.put(&OUTBOX, &(target.clone(), row.number), row);
            }
            self.set_outbox_ends(&target, ends);
            self.header.outbox_rows += rows.len() as u64;
            self.items.push(FeedItem::Outbox { target, rows });
        }
    }

    /// Deletes the rows up to each target's mark.
    pub fn trim(&mut self, marks: &[(Name, u64)]) -> Result<()> {
        for (target, mark) in marks {
            let Some(ends) = absent_if_malformed(self.outbox_ends(target))? else { continue };
            let delivered = ends.last.min(*mark);
            if delivered <= ends.delivered {
                continue;
            }
            let (trimmed, mut numbers) = (OutboxEnds { last: delivered, ..ends }, Vec::new());
            self.stored.outbox_numbers(target, trimmed, |some| numbers.extend(some))?;
            for &number in &numbers {
                self.delete(&OUTBOX, &(target.clone(), number));
            }
            self.header.outbox_rows = self.header.outbox_rows.saturating_sub(numbers.len() as u64);
            self.set_outbox_ends(target, OutboxEnds { delivered, ..ends });
        }
        Ok(())
    }

    fn outbox_ends(&mut self, target: &Name) -> Result<Option<OutboxEnds>> {
        match self.cache.outbox_ends.get(target) {
            Some(ends) => Ok(Some(ends)),
            None => self.get(&OUTBOX_ENDS, target),
        }
    }

    fn set_outbox_ends(&mut self, target: &Name, ends: OutboxEnds) {
        self.put(&OUTBOX_ENDS, target, &ends);
        self.cache.outbox_ends.set(target, ends);
    }
}
