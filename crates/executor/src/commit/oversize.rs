//! What is too much for one commit.
//!
//! Only the store knows what a write's `onChange` events weigh, since they hold the value that it replaces.
//! It refuses such a wave whole, and the next is smaller, until one run is left. That fails.

use tidewell_model::Seq;
use tidewell_model::wave::{DerivedUpdate, Verdict, Wave};

use crate::rare::has_a_blank;

#[derive(Default)]
pub struct Oversize {
    /// How many derived values a wave may change. It grows back with each commit.
    fewer_values: Option<usize>,
    /// The same for all its updates and logs of derived values.
    fewer_items: Option<usize>,
    /// The number of the last wave that had too many runs, and how many the one after it may have.
    next_runs: Option<(u64, usize)>,
    /// The last deploy that may have made a value too large.
    outgrown_at: Seq,
}

has_a_blank!(Oversize);

impl Oversize {
    pub fn on_committed(&mut self) {
        for fewer in [&mut self.fewer_values, &mut self.fewer_items] {
            *fewer = fewer.and_then(|count| count.checked_add(count / 8 + 1));
        }
    }

    /// How many derived values a wave may have, and how many items in all. One without runs may have one at least.
    pub fn most_derived(&self, has_runs: bool) -> (usize, usize) {
        let most = |fewer: Option<usize>| fewer.unwrap_or(usize::MAX).max((!has_runs).into());
        (most(self.fewer_values), most(self.fewer_items))
    }

    /// Of the wave after this one, if that had too many.
    pub(super) fn most_runs_after(&self, number: u64) -> Option<usize> {
        self.next_runs.filter(|(refused, _)| *refused == number).map(|(_, most)| most)
    }

    pub fn on_refused(&mut self, wave: &Wave, verdict: Verdict) {
        match verdict {
            Verdict::TooLarge => self.next_runs = Some((wave.number, (wave.handled.len() / 2).max(1))),
            Verdict::TooManyValues { fitting } => {
                let fitting = wave.derived.iter().take(fitting as usize);
                self.fewer_values = Some(fitting.filter_map(DerivedUpdate::written).count());
            }
            Verdict::TooMuchDerived => self.fewer_items = Some(wave.derived_items() / 2),
            _ => {}
        }
    }

    pub fn note_outgrown(&mut self, seq: Seq) {
        self.outgrown_at = seq;
    }

    /// Whether the wave's runs may have read a value that a later deploy has made too large.
    pub fn is_outgrown(&self, wave: &Wave) -> bool {
        wave.seen < self.outgrown_at
    }
}
