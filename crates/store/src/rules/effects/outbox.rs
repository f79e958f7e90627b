//! The source's side of effects: numbering rows for each target, and deleting delivered ones.

use std::ops::Range;

use tidewell_model::hops::Hops;
use tidewell_model::outbox::{Mark, OutboxRow, Parcel, RowPlace};
use tidewell_model::{Cause, Name, ShortCause};

use crate::format::rows::{OUTBOX, OUTBOX_ENDS, OUTBOX_FLOORS, OutboxEnds};
use crate::format::{Reader, Span, encoded_size, name_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// The rows that one edit adds for one target.
#[derive(Debug)]
pub(in crate::rules) struct Outgoing {
    ends: OutboxEnds,
    rows: Vec<OutboxRow>,
}

/// More rows than any outbox holds. Format 1 let the numbers leap further at a takeover.
pub(super) const GAP: u64 = 1 << 32;

/// More than a few bad blocks hold. A disk that fails every read tells nothing of which rows there are.
pub(in crate::rules) const MOST_UNREADABLE: usize = 4_096;

/// The numbers of rows that a target has taken, all of which are still in the outbox.
pub type Trim = (Name, Range<u64>);

pub(in crate::rules) fn target_and_number(key: &[u8]) -> Result<(Name, u64)> {
    let parts = key.split_last_chunk();
    let parts = parts.and_then(|(target, &number)| Some((name_in(target)?, u64::from_be_bytes(number))));
    parts.ok_or_else(|| OUTBOX.malformed())
}

impl<'a> Reader<'a> {
    /// The targets beyond `after` that have rows, each with the number of its first.
    pub fn outbox_heads(self, mut after: Option<Name>) -> impl Iterator<Item = Result<(Name, u64)>> + 'a {
        std::iter::from_fn(move || {
            loop {
                let target = match self.next_target(after.clone()).transpose()? {
                    Ok(target) => after.insert(target),
                    Err(problem) => return Some(Err(problem)),
                };
                if let Some(first) = self.first_outbox_row(target, 0).transpose() {
                    return Some(first.map(|first| (target.clone(), first)));
                }
            }
        })
    }

    /// The first target beyond `after` that may have rows. At a bad block it goes by the counters, so that only the
    /// targets whose rows are there are held up.
    pub fn next_target(&self, after: Option<Name>) -> Result<Option<Name>> {
        let span = Span::all().after(after.clone().map(|target| (target, u64::MAX)).as_ref());
        if let Ok(head) = self.first_outbox_key(&span) {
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

    /// The number of the first that is not set aside, of those above a number.
    pub fn first_outbox_row(&self, target: &Name, above: u64) -> Result<Option<u64>> {
        let above = above.max(self.outbox_floor(target)?);
        match self.first_outbox_key(&Span::under(target).after(Some(&(target.clone(), above)))) {
            // The rows are consecutive, so at a bad block it goes back from the last.
            Err(problem @ Problem::Disk(_)) => {
                let last = self.get(&OUTBOX_ENDS, target)?.unwrap_or_default().last.number;
                let (mut first, mut failures) = (None, 0);
                for number in (above + 1..=last).rev() {
                    match self.get(&OUTBOX, &(target.clone(), number)) {
                        Ok(None) => break,
                        Err(_) if failures == MOST_UNREADABLE => return Err(problem),
                        row => (first, failures) = (Some(number), failures + usize::from(row.is_err())),
                    }
                }
                Ok(first)
            }
            first => Ok(first?.map(|(_, number)| number)),
        }
    }

    pub fn is_set_aside(&self, outbox_key: &[u8]) -> Result<bool> {
        target_and_number(outbox_key)
            .map_or(Ok(false), |(target, number)| Ok(number <= self.outbox_floor(&target)?))
    }

    fn outbox_floor(&self, target: &Name) -> Result<u64> {
        Ok(self.get(&OUTBOX_FLOORS, target)?.unwrap_or(0))
    }

    fn first_outbox_key(&self, span: &Span) -> Result<Option<(Name, u64)>> {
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
        let above = above.max(self.outbox_floor(target)?);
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
            Err(Problem::Disk(_)) if rows.is_empty() => self.look_up_outbox_rows(target, above, most),
            Err(problem) if rows.is_empty() => Err(problem),
            _ => Ok((rows, more || scanned.is_err())),
        }
    }

    /// No scan gets through the keys of a bad block, even to rows that lie in other files.
    fn look_up_outbox_rows(&self, target: &Name, above: u64, most: usize) -> Result<(Vec<OutboxRow>, bool)> {
        let (mut rows, mut weight) = (Vec::new(), 0);
        let Some(first) = self.first_outbox_row(target, above)? else { return Ok((rows, false)) };
        while weight < most {
            match self.get(&OUTBOX, &(target.clone(), first + rows.len() as u64)) {
                Ok(Some(row)) => {
                    weight += row.weight();
                    rows.push(row);
                }
                Ok(None) => return Ok((rows, false)),
                Err(problem) if rows.is_empty() => return Err(problem),
                Err(_) => break,
            }
        }
        Ok((rows, true))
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

impl<P> Edit<'_, P> {
    /// Those for a new target. They pass the numbers of a lost shard, whose tenants' replies may still come.
    pub(in crate::rules) fn first_outbox_ends(&self) -> OutboxEnds {
        let number = self.setting.era.first_tenant();
        OutboxEnds { last: RowPlace { number, ..RowPlace::default() }, disowned: number }
    }
}

impl Edit<'_, part::Outbox> {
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
        let parcel = self.dated(target, parcel, self.setting.now.latest() + self.setting.now.set_back);
        if !self.gathered.outbox.outgoing.contains_key(target) {
            let ends = match self.outbox_ends(target) {
                Err(Problem::Malformed(kind)) => return self.outcomes().report_loss(kind).map(|()| None),
                ends => ends?.unwrap_or(self.first_outbox_ends()),
            };
            if self.header.cold.life.inquired.is_none() {
                *self.header.inquired_mut() = Some(self.setting.era);
            }
            self.gathered
                .outgoing_mut()
                .insert(target.clone(), Outgoing { ends, rows: Vec::with_capacity(1) });
        }
        let last = self.gathered.outbox.outgoing[target].ends.last;
        let place = RowPlace { number: last.number + 1, leadership: self.setting.leadership };
        let asker = parcel.letter().filter(|(_, it)| it.reply_to.is_some()).map(|(sender, _)| sender.clone());
        // A retry is answered under its first place.
        let asked_at = match parcel {
            Parcel::Retry { first, .. } | Parcel::LetterOfTenant { first: Some(first), .. } => first,
            _ => place,
        };
        self.note_send(target, asked_at, &cause, &parcel);
        let cause = ShortCause::new(&cause, Some((self.space(), self.setting.leadership)));
        *self.gathered.outgoing_bytes_mut() += encoded_size(&(&parcel, &cause));
        let Outgoing { ends, rows } =
            self.gathered.outgoing_mut().get_mut(target).expect("it was just added");
        ends.last = place;
        rows.push(OutboxRow { place, previous: last.leadership, hops, parcel, cause });
        asker.iter().try_for_each(|asker| self.programs().note_question(asker, target, asked_at.number))?;
        Ok(Some(place))
    }

    /// `None` if nothing has ever been sent there.
    pub(super) fn last_row_for(&mut self, target: &Name) -> Result<Option<u64>> {
        let unwritten = self.gathered.outbox.outgoing.get(target).map(|it| it.ends);
        Ok(unwritten.or(absent_if_malformed(self.outbox_ends(target))?).map(|ends| ends.last.number))
    }

    /// Has the deletion wait for those that this edit has added.
    pub(super) fn disown_rows_for(&mut self, target: &Name) {
        if let Some(Outgoing { ends, .. }) = self.gathered.outgoing_mut().get_mut(target) {
            ends.disowned = ends.last.number;
        }
    }

    /// Writes the rows that `send` has collected.
    pub(in crate::rules) fn flush_outbox(&mut self) -> Result<()> {
        if !self.gathered.outbox.outgoing.is_empty() && !self.has_raised_seq() {
            self.next_seq();
        }
        // A row that is taken at once may add others, such as its bounce.
        while let Some((target, Outgoing { ends, mut rows })) = self.gathered.outgoing_mut().pop_first() {
            self.set_outbox_ends(&target, ends);
            if target == *self.space() {
                self.take_own_rows(&mut rows)?;
            }
            for row in &rows {
                self.insert(&OUTBOX, &(target.clone(), row.place.number), row);
            }
            *self.header.outbox_rows_mut() += rows.len() as u64;
            self.gathered.sent_mut().extend((!rows.is_empty()).then_some((target, rows)));
        }
        *self.gathered.outgoing_bytes_mut() = 0;
        Ok(())
    }

    pub fn trim(&mut self, trims: impl IntoIterator<Item = Trim>) {
        for (target, numbers) in trims {
            *self.header.outbox_rows_mut() =
                self.header.outbox_rows.saturating_sub(numbers.end - numbers.start);
            numbers.for_each(|number| self.delete(&OUTBOX, &(target.clone(), number)));
        }
        // Asks for a count, since there may be room now.
        _ = self.quota().is_full();
    }

    /// Deletes the rows that `mark` shows to have arrived. None is left up to the number `above`.
    /// Every row that the target has taken has committed, so a mark of no such row proves a rollback.
    /// False if rows are left that must not be sent. With `is_damaged`, the mark is believed about rows that cannot be read.
    pub fn resume(&mut self, target: &Name, above: u64, mark: &Mark, is_damaged: bool) -> Result<bool> {
        let (last, head) = (self.outbox_ends(target)?.unwrap_or_default().last, mark.head());
        let mut first = self.stored.first_outbox_row(target, above)?.unwrap_or(last.number + 1);
        let is_damaged = is_damaged || head.is_filler();
        if head.number >= first
            && !head.is_filler()
            && !self.holds(target, (first, last), head, is_damaged)?
        {
            let evidence =
                format!("{target:?} has taken effect number {} from it, which it never sent", head.number);
            self.life().notice_rollback(0, evidence);
        }
        for &place in mark.places().iter().filter(|place| !place.is_filler()) {
            if self.holds(target, (first, last), place, is_damaged)? {
                let numbers = self.stored.outbox_numbers(target, first..place.number + 1)?;
                self.counters.effects_delivered += numbers.iter().map(|it| it.end - it.start).sum::<u64>();
                self.trim(numbers.into_iter().map(|numbers| (target.clone(), numbers)));
                first = place.number + 1;
                break;
            }
        }
        if !head.is_filler() {
            return Ok(true);
        }
        self.quota().waive();
        self.set_effects_aside(target, first..head.number.min(last.number) + 1, mark)
    }

    /// Whether the outbox has this very row, and not only one of its number. A malformed one is believed.
    fn holds(
        &self,
        target: &Name,
        (first, last): (u64, RowPlace),
        place: RowPlace,
        is_damaged: bool,
    ) -> Result<bool> {
        if place.number < first || place.number > last.number {
            return Ok(false);
        }
        let row = || match self.stored.get(&OUTBOX, &(target.clone(), place.number)) {
            Err(Problem::Disk(_)) if is_damaged => Ok(None),
            row => absent_if_malformed(row),
        };
        Ok(place.leadership == last.leadership || row()?.is_none_or(|row| row.place == place))
    }

    pub(in crate::rules) fn outbox_ends(&mut self, target: &Name) -> Result<Option<OutboxEnds>> {
        self.row_of_partner(&OUTBOX_ENDS, |cache| cache.outbox_ends_mut(), target)
    }

    pub(in crate::rules) fn set_outbox_ends(&mut self, target: &Name, ends: OutboxEnds) {
        self.put(&OUTBOX_ENDS, target, &ends);
        self.cache.outbox_ends_mut().set(target, &ends);
    }
}
