//! Confined programs may take a space only to a share of its limit, so that its owner keeps room.
//!
//! No document records its writer, so it is the whole space's size that counts.

use tidewell_model::limits::{CONFINED_SHARE, SPACE_IS_FULL};
use tidewell_model::wave::{DerivedUpdate, Verdict, Wave, needs_share};
use tidewell_model::{ErrorCode, Name, limits, mark};

use super::CountFor;
use crate::format::rows::Size;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

/// Beyond the share, a count begins once this part of the limit has been written.
const COUNTED_ONE_IN: u64 = 16;
/// Confined programs may add this part beyond the ceiling while the count is under way.
const RISKED_ONE_IN: u64 = 32;

impl Edit<'_> {
    pub(super) fn share(&self) -> u64 {
        self.setting.space_bytes / 4 * 3
    }

    /// What begins within the share may take the space to this.
    pub(super) fn ceiling(&self) -> u64 {
        self.setting.space_bytes / 8 * 7
    }

    /// Whether it is confined, and may add nothing more.
    pub(in crate::rules) fn is_over_share(&mut self, program: &Name) -> Result<bool> {
        let is_over = self.size()?.counted > self.share() && self.is_confined(program)?;
        self.ask_for_count(CountFor::Room, is_over);
        Ok(is_over)
    }

    /// Comes before an event that a client brings.
    pub(in crate::rules) fn check_room_for_event(&mut self, program: &Name) -> Result<()> {
        self.check_room()?;
        match self.is_over_share(program)? {
            true => {
                Err(Problem::refused(ErrorCode::LimitExceeded, format!("{SPACE_IS_FULL} {CONFINED_SHARE}")))
            }
            false => Ok(()),
        }
    }

    /// Beyond the ceiling, a change is stored once for all confined programs' triggers.
    pub(in crate::rules) fn is_over_ceiling(&mut self) -> Result<bool> {
        let Size { counted, written, .. } = self.size()?;
        let is_due =
            counted + written > self.ceiling() && written > self.setting.space_bytes - self.ceiling();
        self.ask_for_count(CountFor::Limit, is_due);
        Ok(counted > self.ceiling())
    }

    pub(in crate::rules) fn deferred_events_must_wait(&mut self) -> Result<bool> {
        self.must_wait_beyond(self.ceiling())
    }

    /// For a request with a `replyTo`.
    pub(in crate::rules) fn answer_must_wait(&mut self, program: &Name) -> Result<bool> {
        Ok(self.is_over_share(program)? && self.must_wait_beyond(self.share())?)
    }

    /// Nothing waits but for rows that the owner can delete.
    fn must_wait_beyond(&mut self, bytes: u64) -> Result<bool> {
        let Size { counted, outbox, .. } = self.size()?;
        let must_wait = counted - outbox > bytes;
        self.ask_for_count(CountFor::Room, must_wait);
        Ok(must_wait)
    }

    /// Else a confined program would be refused by a count from before the owner made room.
    pub(super) fn recount_if_over_share(&mut self) -> Result<()> {
        let is_over = self.size()?.counted > self.share();
        // Each wave deletes its events.
        let is_worth_it = self.taken.is_empty() || self.overdraft.refused_share.is_some();
        self.ask_for_count(CountFor::Listing, is_over && is_worth_it);
        Ok(())
    }

    /// By the last count.
    pub fn has_share_for(&mut self, bytes: u64) -> Result<bool> {
        let counted = self.size()?.counted;
        Ok(counted <= self.share() && counted + bytes <= self.ceiling())
    }

    /// The same, and asks for a count if not.
    pub(in crate::rules) fn fits_share(&mut self, bytes: u64) -> Result<bool> {
        let fits = self.has_share_for(bytes)?;
        self.ask_for_count(CountFor::Room, !fits);
        Ok(fits)
    }

    /// For runs that free room. What they leave takes the owner's, which their events did not. No burden counts
    /// here, however large, since only such runs can make it smaller.
    fn fits_in_place_of_events(&mut self, bytes: u64) -> Result<bool> {
        let lasting = self.size()?.counted.saturating_sub(self.burden()?.bytes()) + self.cache.risked_bytes;
        let fits = bytes == 0 || lasting <= self.share() && lasting + bytes <= self.ceiling();
        self.cache.risked_bytes += if fits { bytes } else { 0 };
        Ok(fits)
    }

    /// See [`Self::room_for_wave`].
    pub(super) fn share_for_wave(&mut self, wave: &Wave, fired: usize) -> Result<Option<Verdict>> {
        let Size { counted, written, .. } = self.size()?;
        if counted + written + limits::EDIT_BYTES as u64 <= self.share() {
            return Ok(None);
        }
        let runs = self.confined_runs_that_add(wave)?;
        let mut bytes = 0;
        if runs.contains(&true) {
            let (added, events) = self.growth_of_runs(wave, |run| runs.get(run) == Some(&true))?;
            bytes = (added - events + fired as i64).max(0) as u64;
            if !(self.fits_share(bytes)? || bytes == 0 && self.fits_in_place_of_events(added.max(0) as u64)?)
            {
                mark!("a confined program's run finds no room");
                return Ok(Some(Verdict::OverShare { for_derived: false }));
            }
        }
        let updates = self.confined_updates(wave)?;
        if let derived @ 1.. = self.growth_of_derived(updates) {
            bytes += derived as u64;
            if !self.fits_share(bytes)? {
                self.pace_reopening()?;
                self.overdraft.refused_share = Some(bytes);
                return Ok(Some(Verdict::OverShare { for_derived: true }));
            }
        }
        if bytes > 0 && !self.may_risk(bytes)? {
            return Err(Problem::refused(ErrorCode::Overloaded, "the space's size is being counted"));
        }
        Ok(None)
    }

    /// False if what fits by the last count must wait for the next.
    pub(in crate::rules) fn may_risk(&mut self, bytes: u64) -> Result<bool> {
        let (Size { counted, written, .. }, limit) = (self.size()?, self.setting.space_bytes);
        let written = written + self.written_bytes() as u64 + bytes;
        let is_risky = counted + written > self.ceiling();
        let is_due = counted + written > self.share() && written > limit / COUNTED_ONE_IN;
        self.ask_for_count(CountFor::Limit, is_due || is_risky);
        let risked = self.cache.risked_bytes + if is_risky { bytes } else { 0 };
        let may = !is_risky || risked <= limit / RISKED_ONE_IN || !self.setting.can_be_counted;
        if may {
            self.cache.risked_bytes = risked;
        }
        Ok(may)
    }

    /// By their places in the wave.
    fn confined_runs_that_add(&mut self, wave: &Wave) -> Result<Vec<bool>> {
        let mut runs = Vec::from_iter(wave.handled.iter().map(|run| needs_share(&run.outcome, &run.effects)));
        for write in wave.writes.iter().filter(|write| write.value.is_some()) {
            runs.get_mut(write.last_run()).into_iter().for_each(|adds| *adds = true);
        }
        for (run, adds) in wave.handled.iter().zip(&mut runs).filter(|(_, adds)| **adds) {
            let at_hand = self.unwritten.get(run.seq).map(|it| &**it).or(self.cache.event(run.seq));
            let program = match at_hand {
                Some(event) => Some(event.program.clone()),
                None => self.stored_event(run.seq)?.map(|event| event.program),
            };
            *adds = program.map_or(Ok(false), |program| self.is_confined(&program))?;
        }
        Ok(runs)
    }

    fn confined_updates<'w>(&mut self, wave: &'w Wave) -> Result<Vec<&'w DerivedUpdate>> {
        let mut updates = Vec::new();
        for of_one in wave.derived.chunk_by(|a, b| a.id().program() == b.id().program()) {
            if let Some(Ok(program)) = of_one[0].id().program().map(Name::new)
                && self.is_confined(&program)?
            {
                updates.extend(of_one);
            }
        }
        Ok(updates)
    }
}
