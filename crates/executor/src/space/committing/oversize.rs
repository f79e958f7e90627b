//! What to send after a wave that was too much for one commit.
//!
//! Only the store knows what a write's `onChange` events weigh, since they hold the value that it replaces.
//! It refuses such a wave whole, and the next is smaller, until one run or one derived value is left. That fails.

use std::collections::BTreeMap;

use tidewell_model::wave::{DerivedUpdate, DerivedValue, Verdict, Wave};
use tidewell_model::{DocId, EventError, EventErrorCode, limits, mark};

use crate::context::Context;
use crate::space::Space;

#[derive(Default)]
pub struct Oversize {
    /// How many derived values a wave may change. It grows back with each commit.
    fewer_values: Option<usize>,
    /// The lengths at which derived values were refused, under the triggers that are installed.
    refused: BTreeMap<DocId, usize>,
}

impl Oversize {
    pub fn on_committed(&mut self) {
        self.fewer_values = self.fewer_values.and_then(|values| values.checked_add(values / 8 + 1));
    }

    /// The value, or the error that stands for it.
    pub fn check(&self, id: &DocId, value: DerivedValue) -> DerivedValue {
        match (&value, self.refused.get(id)) {
            (Ok(json), Some(&length)) if json.byte_len() >= length => Err(too_many_triggers("value")),
            _ => value,
        }
    }
}

fn too_many_triggers(what: &str) -> Box<EventError> {
    let limit = limits::TRIGGER_BYTES >> 20;
    let message = format!("the onChange events of this {what} would exceed the limit of {limit} MiB");
    Box::new(EventError::new(EventErrorCode::LimitExceeded, message))
}

impl Space {
    /// A wave without runs has room for one at least.
    pub(super) fn values_for_a_wave(&self) -> usize {
        self.oversize.fewer_values.unwrap_or(usize::MAX).max(usize::from(self.journal.open.is_empty()))
    }

    /// The wave's runs and values are back among the unsent.
    pub(super) fn send_less(&mut self, cx: &mut Context, wave: &Wave, verdict: Verdict) {
        match verdict {
            Verdict::TooLarge => {
                mark!("a wave is too large");
                self.keep_first_runs(cx, (wave.handled.len() / 2).max(1));
                if let [only] = &wave.handled[..] {
                    mark!("a run fires too many triggers");
                    self.fail_only_run(only.seq, too_many_triggers("run"));
                }
            }
            Verdict::TooManyValues { fitting } => {
                let fitting = wave.derived.iter().take(fitting as usize);
                self.oversize.fewer_values = Some(fitting.filter_map(DerivedUpdate::written).count());
            }
            Verdict::ValueTooLarge { at } => {
                let Some((id, Some(Ok(value)), _)) = wave.derived[at as usize].written() else {
                    unreachable!("only a value has a size")
                };
                self.oversize.refused.insert(id.clone(), value.byte_len());
                self.recompute(id);
            }
            _ => {}
        }
    }

    /// Triggers may have gone.
    pub(in crate::space) fn retry_refused_values(&mut self) {
        std::mem::take(&mut self.oversize.refused).keys().for_each(|id| self.recompute(id));
    }

    fn recompute(&mut self, id: &DocId) {
        if let Some(&ix) = self.graph.members.get(id) {
            // The refused value must not go again meanwhile, as it would if the evaluation had to wait.
            self.cache[ix].ledger.value_changed = false;
            self.cache.set_pending(ix, Some(None));
            self.make_dirty(ix);
        }
    }
}
