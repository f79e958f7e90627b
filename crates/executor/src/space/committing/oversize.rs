//! What to send after a wave that was too much for one commit.
//!
//! Only the store knows what a write's `onChange` events weigh, since they hold the value that it replaces.
//! It refuses such a wave whole, and the next is smaller, until one run or one derived value is left. That fails.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::wave::{DerivedUpdate, DerivedValue, IdRange, Verdict, Wave};
use tidewell_model::{DocId, EventError, EventErrorCode, limits, mark};

use crate::cache::Edge;
use crate::context::Context;
use crate::space::Space;
use crate::space::deriving::graph::Cause;

/// A prefix that no derived value has, and that each deploy disturbs. As an input it is stored with a refused value, so
/// that a later holder tries the value again too.
const TRIGGERS: &str = "@/triggers";

#[derive(Default)]
pub struct Oversize {
    /// How many derived values a wave may change. It grows back with each commit.
    fewer_values: Option<usize>,
    /// The same for all its updates and logs of derived values.
    fewer_items: Option<usize>,
    /// The lengths at which derived values were refused, under the triggers that are installed.
    refused: BTreeMap<DocId, usize>,
}

impl Oversize {
    pub fn on_committed(&mut self) {
        for fewer in [&mut self.fewer_values, &mut self.fewer_items] {
            *fewer = fewer.and_then(|count| count.checked_add(count / 8 + 1));
        }
    }

    /// The value, or the error that stands for it, which also depends on the space's triggers.
    pub fn check(&self, id: &DocId, value: DerivedValue, inputs: &mut Vec<Edge>) -> DerivedValue {
        match (&value, self.refused.get(id)) {
            (Ok(json), Some(&length)) if json.byte_len() >= length => {
                inputs.push(Edge::Range(Arc::new(IdRange::under(TRIGGERS))));
                Err(too_many_triggers("value"))
            }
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
    /// How many values, and how many items in all. A wave without runs has room for one at least.
    pub(super) fn room_for_derived(&self) -> (usize, usize) {
        let room =
            |fewer: Option<usize>| fewer.unwrap_or(usize::MAX).max(self.journal.open.is_empty().into());
        (room(self.oversize.fewer_values), room(self.oversize.fewer_items))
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
            Verdict::TooMuchDerived => self.oversize.fewer_items = Some(wave.derived_items() / 2),
            Verdict::ValueTooLarge { at } => {
                let Some((id, Some(Ok(value)), _)) = wave.derived[at as usize].written() else {
                    unreachable!("only a value has a size")
                };
                self.oversize.refused.insert(id.clone(), value.byte_len());
                self.recompute(id);
                // Any of them may have read it, or made it for itself.
                self.keep_first_runs(cx, 0);
            }
            _ => {}
        }
    }

    /// Triggers may have gone.
    pub(in crate::space) fn retry_refused_values(&mut self) {
        std::mem::take(&mut self.oversize.refused).keys().for_each(|id| self.recompute(id));
        self.disturb(&DocId::new(TRIGGERS).expect("it is an id"), Cause::Client);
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
