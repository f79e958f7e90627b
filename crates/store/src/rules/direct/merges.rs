//! Whether a wave's change of a followed value may be of several *steps*: clients' commits, deploys, or runs that write.
//!
//! A value is computed only for the newest state, so nobody knows what it was in between. But a run is a function of what
//! it reads. So the change is of one step if none before that touches the old inputs, and none after it the new ones.

use tidewell_model::wave::{ALL_STALE, ReadSet, Wave, Write};
use tidewell_model::{DocId, Seq};

use super::followed_inputs::FollowedInputs;
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

/// How far the last wave has left the followed values behind. Their stale marks cannot show that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::rules) enum Behind {
    #[default]
    Unknown,
    /// Only those that are stuck.
    No,
    /// Of those that free programs follow.
    ByOneStep,
}

/// Which of a wave's values may take in several steps.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::rules) struct Merges {
    /// Those that a free program follows, whose inputs are known.
    of_free: bool,
    of_others: bool,
}

struct Step<'a> {
    docs: Vec<&'a DocId>,
    is_deploy: bool,
}

impl<'a> Step<'a> {
    fn of_run(writes: &[&'a Write]) -> Self {
        Self { docs: writes.iter().map(|write| &write.id).collect(), is_deploy: false }
    }

    fn touches(&self, inputs: &FollowedInputs) -> bool {
        self.is_deploy || !self.docs.is_empty() && inputs.include_any(self.docs.iter().copied())
    }
}

/// Runs take their place at the commit, and so follow even the changes that their holder has not seen.
fn last_change_before(wave: &Wave) -> Seq {
    if wave.writes.is_empty() { wave.seen } else { Seq::MAX }
}

impl Edit<'_, part::Followed> {
    /// Comes before the wave changes anything.
    pub(super) fn merges_of(&mut self, wave: &Wave) -> Merges {
        // A row that cannot be read must not fail a wave that can do without it.
        self.find_merges(wave).unwrap_or(Merges { of_free: true, of_others: true })
    }

    fn find_merges(&mut self, wave: &Wave) -> Result<Merges> {
        if !self.triggers().follows_derived_values()? {
            return Ok(Merges::default());
        }
        let behind = if self.header.stale_count == 0 { Behind::No } else { self.cache.behind };
        let has_changes = self.header.change_weight > 0;
        let changes = if has_changes {
            self.changes().unconsumed()?.firing(last_change_before(wave)).count()
        } else {
            0
        };
        let runs = if wave.writes.is_empty() { 0 } else { wave.handled.len() };
        if behind == Behind::No && changes + runs < 2 {
            return Ok(Merges::default());
        }
        let were_behind = behind != Behind::No && self.has_stale_followed_values()?;
        let of_free = were_behind && behind == Behind::Unknown || self.has_later_step(wave, were_behind)?;
        Ok(Merges { of_free, of_others: true })
    }

    /// Whether a step may change the values after an earlier one may have.
    fn has_later_step(&mut self, wave: &Wave, were_behind: bool) -> Result<bool> {
        self.followed_inputs()?;
        let known = self.cache.followed_inputs.as_ref().expect("they have just been read");
        let lacks_marks = wave.stale_count == ALL_STALE && !wave.followed_are_current;
        // Values that stay behind may turn out to read anything.
        let added = match lacks_marks || known.keep_marks_after(&wave.derived) {
            true => FollowedInputs::any(),
            false => known.added_by(&wave.derived),
        };
        let (mut of_one, of_several): (Vec<_>, Vec<_>) =
            wave.writes.iter().partition(|write| write.is_of_one_run(wave));
        of_one.sort_by_key(|write| write.last_run());
        let changes = self.cache.changes.iter().flat_map(|changes| changes.firing(last_change_before(wave)));
        let mut steps = changes
            .map(|it| Step { docs: it.docs.iter().collect(), is_deploy: !it.programs.is_empty() })
            .chain(of_one.chunk_by(|a, b| a.last_run() == b.last_run()).map(Step::of_run));
        let has_first = were_behind || steps.any(|step| step.touches(known));
        // These stand for two steps, at unknown places.
        let shared = Step::of_run(&of_several);
        Ok((has_first || shared.touches(known))
            && steps.chain([shared]).any(|step| step.touches(known) || step.touches(&added)))
    }

    pub(super) fn is_merged(&mut self, id: &DocId, merges: Merges) -> Result<bool> {
        let may_be = merges.of_free || merges.of_others && !self.triggers().has_free_follower(id)?;
        Ok(may_be || self.header.stale_count > 0 && self.was_stuck_before(id, Seq::MAX).unwrap_or(true))
    }

    /// For a wave that commits.
    pub(in crate::rules) fn note_how_far_behind(&mut self, wave: &Wave, merges: Merges) -> Result<()> {
        // A deploy may follow values of which the wave says nothing.
        let programs = ReadSet { all_programs: true, ..ReadSet::default() };
        *self.cache.behind_mut() = match wave.followed_are_current {
            _ if wave.stale_count == 0 || self.changes().conflicts(wave.seen, &programs)? => Behind::Unknown,
            true => Behind::No,
            false if merges.of_free => Behind::Unknown,
            false => Behind::ByOneStep,
        };
        Ok(())
    }
}
