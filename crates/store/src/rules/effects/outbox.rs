//! The source's side of effects: numbering rows for each target, and deleting delivered ones.

use std::ops::Range;

use tidewell_model::hops::Hops;
use tidewell_model::outbox::{Mark, OutboxRow, Parcel, RowPlace};
use tidewell_model::{Cause, Name, ShortCause};

use crate::format::rows::{OUTBOX, OUTBOX_ENDS, OutboxEnds};
use crate::format::{Reader, Span, encoded_size, name_in};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// The rows that one edit adds for one target.
pub(in crate::rules) struct Outgoing {
    ends: OutboxEnds,
    rows: Vec<OutboxRow>,
}

/// More rows than any outbox holds. Format 1 let the numbers leap further at a takeover.
pub(super) const GAP: u64 = 1 << 32;

/// The numbers of rows that a target has taken, all of which are still in the outbox.
pub type Trim = (Name, Range<u64>);

fn target_and_number(key: &[u8]) -> Result<(Name, u64)> {
    let parts = key.split_last_chunk();
    let parts = parts.and_then(|(target, &number)| Some((name_in(target)?, u64::from_be_bytes(number))));
    parts.ok_or_else(|| OUTBOX.malformed())
}

impl<'a> Reader<'a> {
    /// The targets beyond `after` that have rows, each with the number of its first.
    pub fn outbox_heads(self, mut after: Option<Name>) -> impl Iterator<Item = Result<(Name, u64)>> + 'a {
        std::iter::from_fn(move || {
            let span = Span::all().after(after.clone().map(|target| (target, u64::MAX)).as_ref());
            let head = self.first_outbox_row(&span).transpose()?;
            Some(head.inspect(|(target, _)| after = Some(target.clone())))
        })
    }

    /// The first target beyond `after` that may have rows. At a bad block it goes by the counters, so that only the
    /// targets whose rows are there are held up.
    pub fn next_target(&self, after: Option<Name>) -> Result<Option<Name>> {
        if let Ok(head) = self.outbox_heads(after.clone()).next().transpose() {
            return Ok(head.map(|(target, _)| target));
        }
        let mut next = None;
        self.scan(&OUTBOX_ENDS, &Span::all().after(after.as_ref()), |key, row| {
            // A filter can tell that the last row is gone, where a scan would need the block.
            let last_row =
                |target: &Name| self.get(&OUTBOX, &(target.clone(), OUTBOX_ENDS.decode(row)?.last.number));
            next = name_in(key).filter(|target| !matches!(last_row(target), Ok(None)));
            Ok(next.is_none())
        })?;
        Ok(next)
    }

    pub fn first_outbox_row(&self, span: &Span) -> Result<Option<(Name, u64)>> {
        let mut first = None;
        self.scan(&OUTBOX, span, |key, _| {
            first = Some(target_and_number(key)?);
            Ok(false)
        })?;
        Ok(first)
    }

    /// The first consecutive rows above a number, until they weigh `most`. Also says whether more follow.
    pub fn outbox_rows(&self, target: &Name, above: u64, most: usize) -> Result<(Vec<OutboxRow>, bool)> {
        let (mut rows, mut weight, mut more) = (Vec::<OutboxRow>::new(), 0, false);
        let scanned =
            self.scan(&OUTBOX, &Span::under(target).after(Some(&(target.clone(), above))), |_, row| {
                let row = OUTBOX.decode(row)?;
                more = weight >= most
                    || rows.last().is_some_and(|last| last.place.number + 1 != row.place.number);
                if !more {
                    weight += row.weight();
                    rows.push(row);
                }
                Ok(!more)
            });
        match scanned {
            Err(problem) if rows.is_empty() => Err(problem),
            _ => Ok((rows, more || scanned.is_err())),
        }
    }

    /// Those of the numbers that have rows, if the first and the last do.
    pub fn outbox_numbers(&self, target: &Name, numbers: Range<u64>) -> Result<Vec<Range<u64>>> {
        if numbers.end.saturating_sub(numbers.start) < GAP {
            return Ok(Vec::from_iter((!numbers.is_empty()).then_some(numbers)));
        }
        let (key, mut found) = (|number| (target.clone(), number), Vec::new());
        let span = Span::under(target).from(&key(numbers.start)).before(Some(&key(numbers.end)));
        self.scan(&OUTBOX, &span, |key, _| {
            let (_, number) = target_and_number(key)?;
            found.push(number..number + 1);
            Ok(true)
        })?;
        Ok(found)
    }
}

impl Edit<'_> {
    /// Adds a row and returns its place. If the target's numbering is lost, it lists a failure instead.
    pub(in crate::rules) fn send(
        &mut self,
        target: &Name,
        hops: Hops,
        mut cause: Cause,
        parcel: Parcel,
    ) -> Result<Option<RowPlace>> {
        if target != self.space() {
            cause.leave_space();
        }
        let parcel = if self.tells_tenants_to(target) { parcel.sent_by(self.tenant()) } else { parcel };
        let cause = ShortCause::new(cause, Some((self.space(), self.setting.leadership)));
        if !self.outgoing.contains_key(target) {
            let ends = match self.outbox_ends(target) {
                Err(Problem::Malformed(kind)) => return self.report_loss(kind).map(|()| None),
                ends => ends?.unwrap_or(self.first_outbox_ends()),
            };
            if self.header.cold.life.inquired.is_none() {
                self.header.cold.life.inquired = Some(self.setting.era);
            }
            self.outgoing.insert(target.clone(), Outgoing { ends, rows: Vec::new() });
        }
        let Outgoing { ends, rows } = self.outgoing.get_mut(target).expect("it was just added");
        let previous = ends.last.leadership;
        ends.last = RowPlace { number: ends.last.number + 1, leadership: self.setting.leadership };
        self.outgoing_bytes += encoded_size(&(&parcel, &cause));
        let place = ends.last;
        let asker = parcel.letter().filter(|(_, it)| it.reply_to.is_some()).map(|(sender, _)| sender.clone());
        rows.push(OutboxRow { place, previous, hops, parcel, cause });
        asker.iter().try_for_each(|asker| self.note_question(asker, target, place.number))?;
        Ok(Some(place))
    }

    /// `None` if nothing has ever been sent there.
    pub(super) fn last_row_for(&mut self, target: &Name) -> Result<Option<u64>> {
        let unwritten = self.outgoing.get(target).map(|it| it.ends);
        Ok(unwritten.or(absent_if_malformed(self.outbox_ends(target))?).map(|ends| ends.last.number))
    }

    /// Has the deletion wait for those that this edit has added.
    pub(super) fn disown_rows_for(&mut self, target: &Name) {
        if let Some(Outgoing { ends, .. }) = self.outgoing.get_mut(target) {
            ends.disowned = ends.last.number;
        }
    }

    /// Writes the rows that `send` has collected.
    pub(in crate::rules) fn flush_outbox(&mut self) -> Result<()> {
        if !self.outgoing.is_empty() && !self.has_raised_seq() {
            self.next_seq();
        }
        // A row that is taken at once may add others, such as its bounce.
        while let Some((target, Outgoing { ends, mut rows })) = self.outgoing.pop_first() {
            self.set_outbox_ends(&target, ends);
            if target == *self.space() {
                self.take_own_rows(&mut rows)?;
            }
            for row in &rows {
                self.insert(&OUTBOX, &(target.clone(), row.place.number), row);
            }
            self.header.outbox_rows += rows.len() as u64;
            self.sent.extend((!rows.is_empty()).then_some((target, rows)));
        }
        self.outgoing_bytes = 0;
        Ok(())
    }

    pub fn trim(&mut self, trims: impl IntoIterator<Item = Trim>) {
        for (target, numbers) in trims {
            self.header.outbox_rows = self.header.outbox_rows.saturating_sub(numbers.end - numbers.start);
            numbers.for_each(|number| self.delete(&OUTBOX, &(target.clone(), number)));
        }
        // Asks for a count, since there may be room now.
        _ = self.is_full();
    }

    /// Deletes the rows that `mark` shows to have arrived. None is left up to the number `above`.
    /// Every row that the target has taken has committed, so a mark of no such row proves a rollback.
    pub fn resume(&mut self, target: &Name, above: u64, mark: &Mark) -> Result<()> {
        let (last, head) = (self.outbox_ends(target)?.unwrap_or_default().last, mark.head());
        let first =
            self.stored.first_outbox_row(&Span::under(target).after(Some(&(target.clone(), above))))?;
        let first = first.map_or(last.number + 1, |(_, number)| number);
        if head.number >= first && !self.holds(target, (first, last), head)? {
            let evidence =
                format!("{target:?} has taken effect number {} from it, which it never sent", head.number);
            self.notice_rollback(0, evidence);
        }
        for &place in mark.places() {
            if self.holds(target, (first, last), place)? {
                let numbers = self.stored.outbox_numbers(target, first..place.number + 1)?;
                self.counters.effects_delivered += numbers.iter().map(|it| it.end - it.start).sum::<u64>();
                self.trim(numbers.into_iter().map(|numbers| (target.clone(), numbers)));
                break;
            }
        }
        Ok(())
    }

    /// Whether the outbox has this very row, and not only one of its number. A malformed one is believed.
    fn holds(&self, target: &Name, (first, last): (u64, RowPlace), place: RowPlace) -> Result<bool> {
        if place.number < first || place.number > last.number {
            return Ok(false);
        }
        let row = || absent_if_malformed(self.stored.get(&OUTBOX, &(target.clone(), place.number)));
        Ok(place.leadership == last.leadership || row()?.is_none_or(|row| row.place == place))
    }

    /// Those for a new target. They pass the numbers of a lost shard, whose tenants' replies may still come.
    pub(in crate::rules) fn first_outbox_ends(&self) -> OutboxEnds {
        let number = self.setting.era.first_tenant();
        OutboxEnds { last: RowPlace { number, ..RowPlace::default() }, disowned: number }
    }

    pub(in crate::rules) fn outbox_ends(&mut self, target: &Name) -> Result<Option<OutboxEnds>> {
        self.row_of_partner(&OUTBOX_ENDS, |cache| &mut cache.outbox_ends, target)
    }

    pub(in crate::rules) fn set_outbox_ends(&mut self, target: &Name, ends: OutboxEnds) {
        self.put(&OUTBOX_ENDS, target, &ends);
        self.cache.outbox_ends.set(target, ends);
    }
}
