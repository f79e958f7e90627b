//! Whether a wave's change of a followed value may be of several *steps*: clients' commits, deploys, or runs that write.
//!
//! A value is computed only for the newest state, so nobody knows what it was in between. But it is a function of what it
//! reads. So its change is of one step if none before that touches the old inputs, and none after it the new ones.
//!
//! Every step since the values were last current goes through [`Lag::take`], in the order of the commits. An event says
//! `merged` unless the result proves that it need not. So whatever is unknown or forgotten errs on that side.

use tidewell_model::wave::{Wave, Write};
use tidewell_model::{DocId, Name, Seq};

use super::changes::Changes;
use super::followed_inputs::FollowedInputs;
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

/// How many ids are remembered from one wave to the next.
const MOST_IDS: usize = 4_096;

/// What one step has written, or several together.
#[derive(Clone, Debug, Default)]
pub(in crate::rules) struct Step {
    pub docs: Vec<DocId>,
    pub programs: Vec<Name>,
    /// It may change any value, and which values are followed.
    pub is_sweeping: bool,
}

impl Step {
    pub(super) fn sweeping() -> Self {
        Self { is_sweeping: true, ..Self::default() }
    }

    fn of<'a>(writes: impl IntoIterator<Item = &'a Write>) -> Self {
        Self { docs: writes.into_iter().map(|write| write.id.clone()).collect(), ..Self::default() }
    }

    fn touches(&self, inputs: &FollowedInputs) -> bool {
        self.is_sweeping
            || !self.docs.is_empty() && inputs.include_any(self.docs.iter())
            || self.programs.iter().any(|program| inputs.rest_on(program))
    }

    pub(super) fn bytes(&self) -> usize {
        let ids: usize = self.docs.iter().map(|id| size_of::<DocId>() + id.len()).sum();
        ids + self.programs.len() * size_of::<Name>()
    }
}

/// How far some values may be behind.
#[derive(Clone, Debug, Default)]
enum Lag {
    /// No step has touched their inputs.
    None,
    /// One has, and these have followed it.
    OneStep { later: Box<Step> },
    #[default]
    Unknown,
}

impl Lag {
    fn take(&mut self, step: &Step, inputs: &FollowedInputs) {
        match self {
            Self::None if step.touches(inputs) => *self = Self::OneStep { later: Box::default() },
            Self::OneStep { .. } if step.touches(inputs) => *self = Self::Unknown,
            Self::OneStep { later } => {
                later.docs.extend_from_slice(&step.docs);
                later.programs.extend_from_slice(&step.programs);
            }
            Self::None | Self::Unknown => {}
        }
    }

    /// For steps whose number or place is not known. They come last, since they may follow any other.
    fn take_several(&mut self, steps: &Step, inputs: &FollowedInputs) {
        if steps.touches(inputs) { *self = Self::Unknown } else { self.take(steps, inputs) }
    }

    /// With all the steps up to the wave's state.
    fn through(mut self, wave: &Wave, changes: &Changes, inputs: &FollowedInputs) -> Self {
        // Runs take their place at the commit, and so follow even the changes that their holder has not seen.
        let last_change = if wave.writes.is_empty() { wave.seen } else { Seq::MAX };
        changes.steps(last_change).for_each(|step| self.take(step, inputs));
        // The last wave's runs are in the stored values already. But a change before them may have led to what they wrote.
        if let Some((seq, runs)) = &changes.overtaken_by
            && changes.steps(*seq).any(|step| step.touches(inputs))
        {
            self.take_several(runs, inputs);
        }
        let (mut of_one, of_several): (Vec<_>, Vec<_>) =
            wave.writes.iter().partition(|write| write.is_of_one_run(wave));
        of_one.sort_by_key(|write| write.last_run());
        for run in of_one.chunk_by(|a, b| a.last_run() == b.last_run()) {
            if matches!(self, Self::Unknown) {
                return self;
            }
            self.take(&Step::of(run.iter().copied()), inputs);
        }
        self.take_several(&Step::of(of_several), inputs);
        self
    }
}

/// For all of a space's followed values but those that are stuck.
#[derive(Clone, Debug, Default)]
pub(in crate::rules) struct Lags {
    /// Of those that a free program follows, whose inputs are known.
    free: Lag,
    /// Of all, as if they read everything.
    all: Lag,
}

impl Edit<'_, part::Followed> {
    /// Comes before the wave changes anything.
    pub(in crate::rules) fn lags_of(&mut self, wave: &Wave) -> Lags {
        // A row that cannot be read must not fail a wave that can do without it.
        self.find_lags(wave).unwrap_or_default()
    }

    fn find_lags(&mut self, wave: &Wave) -> Result<Lags> {
        if !self.triggers().follows_derived_values()? {
            return Ok(Lags::default());
        }
        // What is remembered is of the values that were followed then.
        let is_outdated = self.changes().unconsumed()?.steps(Seq::MAX).any(|step| step.is_sweeping);
        let last = if is_outdated { Lags::default() } else { self.cache.lags.clone() };
        let all = if self.header.stale_count == 0 { Lag::None } else { last.all };
        let all = all.through(wave, self.changes().unconsumed()?, &FollowedInputs::any());
        if wave.followed_are_current && !matches!(all, Lag::Unknown) {
            // There is no second step, so the inputs need not be searched for.
            return Ok(Lags { free: all.clone(), all });
        }
        if self.has_stale_followed_values()? {
            // Behind a stale mark, the graph does not say what a value reads.
            return Ok(Lags {
                free: last.free.through(wave, self.changes().unconsumed()?, &FollowedInputs::any()),
                all,
            });
        }
        self.followed_inputs()?;
        let (Some(known), Some(changes)) = (&self.cache.followed_inputs, &self.cache.changes) else {
            unreachable!("they have just been read")
        };
        let free = match Lag::None.through(wave, changes, known) {
            Lag::OneStep { later } if later.touches(&known.added_by(wave)) => Lag::Unknown,
            // Either there are none, or the values are now current.
            Lag::OneStep { .. } => Lag::OneStep { later: Box::default() },
            other => other,
        };
        Ok(Lags { free, all })
    }

    pub(in crate::rules) fn is_merged(&mut self, id: &DocId, lags: &Lags) -> Result<bool> {
        let lag = if self.triggers().has_free_follower(id)? { &lags.free } else { &lags.all };
        Ok(matches!(lag, Lag::Unknown)
            || self.header.stale_count > 0 && self.was_stuck_before(id, Seq::MAX).unwrap_or(true))
    }

    /// For a wave that commits, once it has its seq and has consumed its changes.
    pub(in crate::rules) fn remember_lags(&mut self, wave: &Wave, lags: &mut Lags) -> Result<()> {
        *self.cache.lags_mut() = if wave.followed_are_current {
            Lags { free: Lag::None, all: Lag::None }
        } else {
            std::mem::take(lags)
        };
        if self.header.change_weight > 0 && !wave.writes.is_empty() {
            let is_worth_keeping =
                wave.writes.len() <= MOST_IDS && self.triggers().follows_derived_values()?;
            let runs = if is_worth_keeping { Step::of(&wave.writes) } else { Step::sweeping() };
            let seq = self.header.seq;
            self.changes().unconsumed()?.overtaken_by = Some((seq, runs));
        }
        Ok(())
    }
}
