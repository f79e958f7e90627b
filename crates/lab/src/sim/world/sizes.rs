//! No attempt may be refused for its size again and again.

use std::collections::BTreeMap;

use tidewell_model::outbox::OutboxRow;
use tidewell_model::wave::{DerivedUpdate, Verdict, Wave, WaveFate};
use tidewell_model::{Epoch, Name, Seq};

/// Each lease's last wave.
#[derive(Default)]
pub struct LastWaves(BTreeMap<(Name, Epoch), Attempt>);

#[derive(Debug, Default)]
struct Attempt {
    number: u64,
    runs: usize,
    failures: usize,
    values: usize,
    derived_items: usize,
    verdict: Option<Verdict>,
    seen: Seq,
    /// A change that the wave had not seen may withdraw its runs, also one that has been failed.
    last_change: Seq,
}

impl LastWaves {
    /// After a refusal for size, it must have less of what was too much, or fail the only run.
    pub fn on_wave(&mut self, space: &Name, wave: &Wave) {
        let last = self.0.entry((space.clone(), wave.epoch)).or_default();
        if wave.number <= last.number {
            return;
        }
        let next = Attempt {
            number: wave.number,
            runs: wave.handled.len(),
            failures: wave.handled.iter().filter(|run| run.outcome.is_err()).count(),
            values: wave.derived.iter().filter_map(DerivedUpdate::written).count(),
            derived_items: wave.derived_items(),
            verdict: None,
            seen: wave.seen,
            last_change: last.last_change,
        };
        let is_smaller = match last.verdict {
            Some(Verdict::TooLarge) => {
                last.runs == 1 && (next.failures > last.failures || last.last_change > last.seen)
            }
            Some(Verdict::TooManyValues { .. }) => next.values < last.values,
            Some(Verdict::TooMuchDerived) => next.derived_items < last.derived_items,
            _ => true,
        };
        assert!(is_smaller || next.runs < last.runs, "in {space}, {next:?} is no smaller than {last:?}");
        *last = next;
    }

    pub fn on_change(&mut self, space: &Name, epoch: Epoch, seq: Seq) {
        let last = self.0.entry((space.clone(), epoch)).or_default();
        last.last_change = last.last_change.max(seq);
    }

    pub fn on_fate(&mut self, space: &Name, epoch: Epoch, fate: &WaveFate) {
        if let Some(last) = self.0.get_mut(&(space.clone(), epoch)).filter(|it| it.number == fate.number) {
            last.verdict = Some(fate.verdict);
        }
    }
}

/// A sender cuts its deliveries by their rows' weights, so those must cover all that the target has to take.
pub fn check_weight(row: &OutboxRow) {
    let (bytes, weight) =
        (postcard::experimental::serialized_size(row).expect("it is being sent"), row.weight());
    assert!(bytes <= weight, "an effect of {bytes} bytes weighs {weight}");
}
