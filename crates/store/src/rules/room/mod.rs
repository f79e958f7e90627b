//! The one check for room: within the space's limit of [`size`], and above the disks' reserve.
//!
//! A rule says what kind of [`Growth`] it brings. One that says nothing is judged by what it wrote, so none can forget to ask.
//! `waves` finds the kinds that a wave has. Whatever its kind, an edit must also fit the disks' [`Ration`].

mod accounts;
mod share;
mod size;
mod waves;

use tidewell_model::wave::Lack;
use tidewell_model::{ErrorCode, Millis, limits, mark};

pub(super) use self::accounts::{Books, Standing};
pub use self::size::{Count, CountFor, SAMPLE_BYTES};
use super::{Edit, Setting};
use crate::admission::Ration;
use crate::format::rows::{OVERDRAWN, Overdrawn};
use crate::format::{Header, period_of_keys};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};

/// What a rule may put without asking: marks, counters and the like.
const BOOKKEEPING_BYTES: usize = 4 << 10;
/// What it may write whatever is left of the ration, such as a lease.
const TRIFLING_BYTES: usize = 1 << 10;
const LEAST_ALLOWANCE: u64 = 1 << 20;
const MOST_ALLOWANCE_OF_DISK: u64 = 32 << 20;
/// Kept answers have this part of the allowance.
const ANSWERS_ONE_IN: u64 = 16;

#[derive(Clone, Copy, Debug)]
pub enum Growth {
    /// New work or data: a client's, or a schedule's tick.
    New,
    /// What can wait where it is stored: a letter, a reply, a request for one, or a deferred event.
    Arrival,
    /// A letter or reply that only leaves the space's own outbox.
    OwnEffect,
    /// An answer that is kept under its key, though its request frees nothing.
    Answer(i64),
    /// What the runs of accepted events add.
    Runs(i64),
    /// What derived values and indexes add.
    Derived(i64),
    /// A deletion that has several events for one document, each with a copy.
    Copies,
}

/// What a leader remembers of a space that is short of room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Overdraft {
    /// It has asked for its allowance on a nearly full disk. That is renewed when it has room again.
    pub has_drawn: bool,
    reopens_from: Millis,
    /// The growth for which confined programs' derived values were stopped.
    pub refused_share: Option<u64>,
    /// A holder has been told to let no derived value or index grow, which holds until its lease ends.
    pub has_stopped_derived: bool,
}

/// A wave of several runs that no ration would cover comes again in parts.
pub fn most_wave_bytes(ration: Ration) -> usize {
    (ration.whole as usize).max(BOOKKEEPING_BYTES)
}

impl Edit<'_, part::Quota> {
    /// For an edit that frees room, stops growth, or only moves or finishes what the space has taken on. It still takes its
    /// bytes from the ration.
    pub fn waive(&mut self) {
        *self.gathered.has_asked_for_room_mut() = true;
    }

    /// What keeps this growth out, if anything.
    fn lack(&mut self, growth: Growth) -> Result<Option<Lack>> {
        self.waive();
        // A restore may shrink the space, and must not stop half-way.
        let is_full = self.header.cold.life.restoring.is_none() && self.is_full()?;
        let Setting { lacks_disk, space_bytes: limit, ration, .. } = *self.setting;
        let (lack, allowance) = match (lacks_disk, is_full) {
            (true, _) => (Lack::Disk, MOST_ALLOWANCE_OF_DISK.min(limit / 64).max(LEAST_ALLOWANCE)),
            (false, true) => (Lack::Size, (limit / 8).max(LEAST_ALLOWANCE)),
            (false, false) => return Ok(None),
        };
        let size = self.owners_size()?;
        let is_far_over = size.counted / 2 > limit;
        let allowance = if is_far_over { LEAST_ALLOWANCE } else { allowance };
        let fits = match growth {
            Growth::New => false,
            // It waits only for rows that the space's owner can delete, so never for another space or for itself.
            Growth::Arrival if lacks_disk && !ration.takes_arrivals => self.header.is_being_deleted(),
            Growth::Arrival | Growth::OwnEffect => {
                self.header.is_being_deleted() || size.counted - size.outbox <= limit
            }
            Growth::Answer(bytes) => self.draw(|it| &mut it.answers, bytes, allowance / ANSWERS_ONE_IN)?,
            Growth::Runs(_) if is_full => return Ok(Some(Lack::Size)),
            Growth::Runs(1..) if !ration.may_grow => false,
            Growth::Runs(bytes) => self.draw(|it| &mut it.runs, bytes, allowance)?,
            Growth::Derived(bytes) => self.draw(|it| &mut it.derived, bytes, allowance)?,
            Growth::Copies => !is_far_over || self.header.failures() == 0,
        };
        Ok((!fits).then_some(lack))
    }

    /// Charges what frees room, or still fits.
    fn draw(&mut self, kind: fn(&mut Overdrawn) -> &mut u64, bytes: i64, allowance: u64) -> Result<bool> {
        self.gathered.overdraft_mut().has_drawn |= self.setting.lacks_disk;
        let mut spent = absent_if_malformed(self.get(&OVERDRAWN, &()))?.unwrap_or_default();
        let total = kind(&mut spent).saturating_add_signed(bytes);
        let fits = bytes <= 0 || total <= allowance;
        if fits && std::mem::replace(kind(&mut spent), total) != total {
            self.put(&OVERDRAWN, &(), &spent);
        }
        Ok(fits)
    }

    pub fn has_room_for(&mut self, growth: Growth) -> Result<bool> {
        Ok(self.lack(growth)?.is_none())
    }

    pub(in crate::rules) fn check_room_for(&mut self, growth: Growth) -> Result<()> {
        let Some(lack) = self.lack(growth)? else { return Ok(()) };
        if lack == Lack::Disk {
            let message = "the disk of a store that holds the space is nearly full, so it takes no new data";
            return Err(Problem::overloaded(message));
        }
        let mut message = format!("{} of {} MiB", limits::SPACE_IS_FULL, self.setting.space_bytes >> 20);
        if matches!(growth, Growth::Copies) {
            message += ", and this deletion's onChange events would add to it: dismiss failures first, or skip triggers";
        }
        Err(Problem::refused(ErrorCode::LimitExceeded, message))
    }

    /// Comes before all that a client adds to the space.
    pub(in crate::rules) fn check_room(&mut self) -> Result<()> {
        self.check_room_for(Growth::New).map(|()| self.take_into_use())
    }

    pub fn is_short_of_room(&mut self) -> Result<bool> {
        Ok(self.setting.lacks_disk || self.owners_size()?.counted > self.setting.space_bytes)
    }

    /// For a space that has room again.
    pub fn renew_allowance(&mut self) {
        if !matches!(self.stored.get(&OVERDRAWN, &()), Ok(None)) {
            self.delete(&OVERDRAWN, &());
        }
    }

    /// Comes after every rule.
    pub(in crate::rules) fn check_what_is_written(&mut self) -> Result<()> {
        self.check_unasked_growth()?;
        let (bytes, accepted) = (self.written_bytes(), self.gathered.queue.accepted_bytes);
        let ration = self.setting.ration;
        if ration.covers(bytes, false)
            || bytes <= TRIFLING_BYTES && accepted == 0
            || self.gathered.quota.cannot_wait
            || ration.covers(bytes, self.writes.put_bytes() + accepted <= BOOKKEEPING_BYTES)
        {
            return Ok(());
        }
        mark!("an edit waits for room on a disk");
        Err(Problem::overloaded(
            "the disk of a store that holds the space is nearly full: try again soon, or write less at once",
        ))
    }

    fn check_unasked_growth(&mut self) -> Result<()> {
        let is_closed = |header: &Header| header.is_being_deleted() || header.is_off_limits();
        if self.gathered.quota.has_asked_for_room || is_closed(&self.header) || is_closed(self.before) {
            return Ok(());
        }
        let bytes = self.writes.put_bytes();
        if self.gathered.queue.accepted_bytes > 0 || bytes > BOOKKEEPING_BYTES {
            self.check_room_for(Growth::New)
        } else if self.writes.puts().any(|(table, _)| period_of_keys(table).is_some()) {
            self.check_room_for(Growth::Answer(bytes as i64))
        } else {
            Ok(())
        }
    }
}
