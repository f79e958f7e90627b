//! Confined programs may take a space only to a share of its limit, so that its owner keeps room.
//!
//! No document records its writer, so it is the whole space's size that counts, but for their [accounts](super::accounts).

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::limits::{CONFINED_SHARE, SPACE_IS_FULL};
use tidewell_model::outbox::Effect;
use tidewell_model::wave::{Verdict, Wave, Write, needs_share};
use tidewell_model::{ErrorCode, Name, limits, mark};

use super::{CountFor, Standing};
use crate::format::encoded_size;
use crate::format::rows::Size;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::rules::direct::triggers::Firings;

/// Beyond the share, a count begins once this part of the limit has been written.
const COUNTED_ONE_IN: u64 = 16;
/// Confined programs may add this part beyond the ceiling while the count is under way.
const RISKED_ONE_IN: u64 = 32;

impl Edit<'_, part::Quota> {
    pub(super) fn share(&self) -> u64 {
        self.setting.space_bytes / 4 * 3
    }

    /// What begins within the share may take the space to this.
    fn ceiling(&self) -> u64 {
        self.setting.space_bytes / 8 * 7
    }

    /// What goes against the share. No backlog does, however large, so none fails a neighbour's runs.
    fn shared_bytes(&mut self) -> Result<u64> {
        Ok(self.size()?.counted.saturating_sub(self.burden()?.bytes()))
    }

    /// Whether it is confined, and may take on no new work.
    pub(in crate::rules) fn is_over_share(&mut self, program: &Name) -> Result<bool> {
        let is_over = self.shared_bytes()? > self.share() && self.is_confined(program)?
            || self.standing(program)? > Standing::Light;
        self.ask_for_count(CountFor::Room, is_over);
        Ok(is_over)
    }

    /// Comes before an event that a client brings.
    pub(in crate::rules) fn check_room_for_event(&mut self, program: &Name) -> Result<()> {
        self.check_room()?;
        if self.is_over_share(program)? {
            return Err(Problem::refused(
                ErrorCode::LimitExceeded,
                format!("{SPACE_IS_FULL} {CONFINED_SHARE}"),
            ));
        }
        Ok(())
    }

    /// For a request with a `replyTo`. Nothing waits for the outbox, which the owner cannot delete.
    pub(in crate::rules) fn answer_must_wait(&mut self, program: &Name) -> Result<bool> {
        let Size { counted, outbox, .. } = self.size()?;
        Ok(counted - outbox > self.share() && self.is_over_share(program)?)
    }

    /// By the last count.
    pub fn has_share_for(&mut self, bytes: u64) -> Result<bool> {
        let counted = self.shared_bytes()?;
        Ok(counted <= self.share() && counted + bytes <= self.ceiling())
    }

    /// The same, and asks for a count if not.
    pub(in crate::rules) fn fits_share(&mut self, bytes: u64) -> Result<bool> {
        let fits = self.has_share_for(bytes)?;
        self.ask_for_count(CountFor::Room, !fits);
        Ok(fits)
    }

    /// See [`Self::room_for_wave`].
    pub(super) fn share_for_wave(&mut self, wave: &Wave, firings: &Firings) -> Result<Option<Verdict>> {
        let Size { counted, written, .. } = self.size()?;
        if counted + written + limits::EDIT_BYTES as u64 <= self.share() || self.is_full()? {
            return Ok(None);
        }
        let (programs, mut added, mut multiplies) = (self.confined_runs_that_add(wave)?, 0, false);
        for (program, runs) in &programs {
            let (bytes, events) = self.growth_of_runs(wave, |run| runs.contains(&run))?;
            let effects = runs.iter().flat_map(|run| &wave.handled[*run].effects);
            added += bytes;
            multiplies |= self.growth_of_account(program, effects, firings)? as i64 > events;
        }
        let mut bytes = if programs.is_empty() { 0 } else { (added + firings.weight as i64).max(0) as u64 };
        let fits = bytes == 0 || self.fits_share(bytes)?;
        if multiplies && wave.handled.len() > 1 {
            // The other runs must not fail with it.
            return Ok(Some(Verdict::TooLarge));
        } else if multiplies || !fits {
            mark!("a confined program's run finds no room");
            return Ok(Some(Verdict::OverShare { for_derived: false }));
        }
        if let derived @ 1.. = self.growth_of_confined_derived(wave)? {
            bytes += derived as u64;
            if !self.fits_share(bytes)? {
                self.pace_reopening()?;
                self.gathered.overdraft_mut().refused_share = Some(bytes);
                return Ok(Some(Verdict::OverShare { for_derived: true }));
            }
        }
        if bytes > 0 && !self.may_risk(bytes)? {
            return Err(Problem::overloaded("the space's size is being counted"));
        }
        Ok(None)
    }

    /// What a program's runs would add to its account, if that is heavy. Once it is cut off, any effect may come back as a
    /// failure, and any reply may be of the largest size.
    fn growth_of_account<'w>(
        &mut self,
        program: &Name,
        effects: impl Iterator<Item = &'w Effect>,
        firings: &Firings,
    ) -> Result<usize> {
        let (standing, space) = (self.standing(program)?, self.space());
        if standing == Standing::Light {
            return Ok(0);
        }
        let staying = |effect: &Effect| match (effect, standing) {
            (Effect::Send { letter, .. }, Standing::CutOff) if letter.reply_to.is_some() => limits::DOC_BYTES,
            (Effect::Send { target, letter, .. }, _) if target == space && letter.program == *program => {
                encoded_size(effect)
            }
            (_, Standing::CutOff) => encoded_size(effect),
            _ => 0,
        };
        let fired = firings.events(space).filter(|(told, _)| *told == program).map(|(_, weight)| weight);
        Ok(effects.map(staying).chain(fired).sum())
    }

    /// False if what fits by the last count must wait for the next.
    pub(in crate::rules) fn may_risk(&mut self, bytes: u64) -> Result<bool> {
        let (counted, limit) = (self.shared_bytes()?, self.setting.space_bytes);
        let written = self.size()?.written + self.written_bytes() as u64 + bytes;
        let is_risky = counted + written > self.ceiling();
        let is_due = counted + written > self.share() && written > limit / COUNTED_ONE_IN;
        self.ask_for_count(CountFor::Limit, is_due || is_risky);
        let risked = self.cache.risked_bytes + if is_risky { bytes } else { 0 };
        let may = !is_risky || risked <= limit / RISKED_ONE_IN || !self.setting.can_be_counted;
        if may {
            *self.cache.risked_bytes_mut() = risked;
        }
        Ok(may)
    }

    /// Their places in the wave, by program.
    fn confined_runs_that_add(&mut self, wave: &Wave) -> Result<BTreeMap<Name, BTreeSet<usize>>> {
        let writers =
            BTreeSet::from_iter(wave.writes.iter().filter(|it| it.value.is_some()).map(Write::last_run));
        let mut runs = BTreeMap::<_, BTreeSet<_>>::new();
        for (at, run) in wave.handled.iter().enumerate() {
            if (writers.contains(&at) || needs_share(&run.outcome, &run.effects))
                && let Some(event) = self.pending_event(run.seq)?
                && self.is_confined(&event.program)?
            {
                runs.entry(event.program.clone()).or_default().insert(at);
            }
        }
        Ok(runs)
    }

    fn growth_of_confined_derived(&mut self, wave: &Wave) -> Result<i64> {
        let mut bytes = 0;
        for of_one in wave.derived.chunk_by(|a, b| a.id().program() == b.id().program()) {
            if let Some(Ok(program)) = of_one[0].id().program().map(Name::new)
                && self.is_confined(&program)?
            {
                bytes += self.growth_of_derived(of_one);
            }
        }
        Ok(bytes)
    }
}
