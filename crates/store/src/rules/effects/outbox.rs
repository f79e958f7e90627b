//! The source's side of effects: numbering rows for each target, and deleting delivered ones.

use std::ops::Range;

use tidewell_model::Name;
use tidewell_model::feed::FeedItem;
use tidewell_model::hops::Hops;
use tidewell_model::outbox::{Mark, OutboxRow, Parcel, RowPlace};

use crate::format::rows::{OUTBOX, OUTBOX_ENDS, OutboxEnds};
use crate::format::{Reader, Span, encoded_size};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// The rows that one edit adds for one target.
pub(in crate::rules) struct Outgoing {
    ends: OutboxEnds,
    rows: Vec<OutboxRow>,
}

/// More rows than any outbox holds. Format 1 let the numbers leap further at a takeover.
pub(super) const GAP: u64 = 1 << 32;

impl Reader<'_> {
    /// Visits the numbers of the rows `delivered + 1 ..= last`, as ranges.
    fn outbox_numbers(
        &self,
        target: &Name,
        (delivered, last): (u64, u64),
        mut visit: impl FnMut(Range<u64>),
    ) -> Result<()> {
        if last.saturating_sub(delivered) < GAP {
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
        self.outbox_numbers(target, (ends.delivered, ends.last.number), |numbers| {
            count += numbers.end - numbers.start
        })?;
        Ok(count)
    }
}

impl Edit<'_> {
    /// Adds a row and returns its place. If the target's numbering is lost, it lists a failure instead.
    pub(in crate::rules) fn send(
        &mut self,
        target: &Name,
        hops: Hops,
        parcel: Parcel,
    ) -> Result<Option<RowPlace>> {
        if !self.outgoing.contains_key(target) {
            let ends = match self.outbox_ends(target) {
                Err(Problem::Malformed(kind)) => return self.report_loss(kind).map(|()| None),
                ends => ends?.unwrap_or_default(),
            };
            if self.header.cold.life.inquired.is_none() {
                self.header.cold.life.inquired = Some(self.setting.era);
            }
            self.outgoing.insert(target.clone(), Outgoing { ends, rows: Vec::new() });
        }
        let Outgoing { ends, rows } = self.outgoing.get_mut(target).expect("it was just added");
        let previous = ends.last.leadership;
        ends.last = RowPlace { number: ends.last.number + 1, leadership: self.setting.leadership };
        self.outgoing_bytes += encoded_size(&parcel);
        rows.push(OutboxRow { place: ends.last, previous, hops, parcel });
        Ok(Some(ends.last))
    }

    /// Writes the rows that `send` has collected, and puts them on the feed.
    pub(in crate::rules) fn flush_outbox(&mut self) {
        if !self.outgoing.is_empty() && !self.has_raised_seq() {
            self.next_seq();
        }
        self.outgoing_bytes = 0;
        for (target, Outgoing { ends, rows }) in std::mem::take(&mut self.outgoing) {
            for row in &rows {
                self.put(&OUTBOX, &(target.clone(), row.place.number), row);
            }
            self.set_outbox_ends(&target, ends);
            self.header.outbox_rows += rows.len() as u64;
            self.items.push(FeedItem::Outbox { target, rows });
        }
    }

    /// Deletes the rows up to the one that each target has taken.
    pub fn trim(&mut self, marks: &[(Name, RowPlace)]) -> Result<()> {
        for (target, place) in marks {
            if let Some(ends) = absent_if_malformed(self.outbox_ends(target))?
                && self.holds(target, ends, *place)?
            {
                self.trim_through(target, ends, place.number)?;
            }
        }
        Ok(())
    }

    /// Deletes the rows that `mark` shows to have arrived, and returns the number that the rest lie above.
    /// Every row that the target took before this request has committed, so a mark of no such row proves a rollback.
    pub fn resume(&mut self, target: &Name, mark: &Mark) -> Result<u64> {
        let (ends, head) = (self.outbox_ends(target)?.unwrap_or_default(), mark.head());
        if head.number > ends.delivered && !self.holds(target, ends, head)? {
            let evidence =
                format!("{target:?} has taken effect number {} from it, which it never sent", head.number);
            self.notice_rollback(0, evidence);
        }
        for &place in mark.places() {
            if self.holds(target, ends, place)? {
                return self.trim_through(target, ends, place.number).map(|()| place.number);
            }
        }
        Ok(ends.delivered)
    }

    /// Whether the outbox has this very row, and not only one of its number. A malformed one is believed.
    fn holds(&self, target: &Name, ends: OutboxEnds, place: RowPlace) -> Result<bool> {
        if place.number <= ends.delivered || place.number > ends.last.number {
            return Ok(false);
        }
        let row = || absent_if_malformed(self.stored.get(&OUTBOX, &(target.clone(), place.number)));
        Ok(place.leadership == ends.last.leadership || row()?.is_none_or(|row| row.place == place))
    }

    fn trim_through(&mut self, target: &Name, ends: OutboxEnds, delivered: u64) -> Result<()> {
        let mut numbers = Vec::new();
        self.stored.outbox_numbers(target, (ends.delivered, delivered), |some| numbers.extend(some))?;
        for &number in &numbers {
            self.delete(&OUTBOX, &(target.clone(), number));
        }
        self.header.outbox_rows = self.header.outbox_rows.saturating_sub(numbers.len() as u64);
        self.set_outbox_ends(target, OutboxEnds { delivered, ..ends });
        Ok(())
    }

    pub(in crate::rules) fn outbox_ends(&mut self, target: &Name) -> Result<Option<OutboxEnds>> {
        match self.cache.outbox_ends.get(target) {
            Some(ends) => Ok(Some(ends)),
            None => self.get(&OUTBOX_ENDS, target),
        }
    }

    pub(in crate::rules) fn set_outbox_ends(&mut self, target: &Name, ends: OutboxEnds) {
        self.put(&OUTBOX_ENDS, target, &ends);
        self.cache.outbox_ends.set(target, ends);
    }
}
