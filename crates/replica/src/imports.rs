//! The groups' [imports](Import), between two flushes of the core.

use std::collections::BTreeMap;

use tidewell_model::ShardId;

use crate::{Engine, Import, ImportState};

#[derive(Default)]
pub(crate) struct Imports {
    /// Each group's, with its number and how it stood at the last look.
    under_way: BTreeMap<ShardId, (u64, ImportState)>,
    begun: u64,
    steps: Vec<(u64, Import)>,
    forgotten: Vec<u64>,
}

impl Imports {
    pub fn stage(&mut self, group: ShardId, step: Import) {
        if let Import::Begin(_) = step {
            self.forget(group);
            self.begun += 1;
            self.under_way.insert(group, (self.begun, ImportState::TakesRows));
        }
        self.steps.extend(self.under_way.get(&group).map(|&(number, _)| (number, step)));
    }

    pub fn forget(&mut self, group: ShardId) {
        if let Some((number, _)) = self.under_way.remove(&group) {
            self.steps.retain(|(of, _)| *of != number);
            self.forgotten.push(number);
        }
    }

    pub fn state(&self, group: ShardId) -> Option<ImportState> {
        self.under_way.get(&group).map(|&(_, state)| state)
    }

    /// The batch may delete their rows.
    pub fn before_batch(&mut self, engine: &mut impl Engine) {
        self.forgotten.drain(..).for_each(|number| engine.import(number, Import::Forget));
    }

    pub fn after_batch(&mut self, engine: &mut impl Engine) {
        self.steps.drain(..).for_each(|(number, step)| engine.import(number, step));
    }

    /// Says whether any has changed.
    pub fn observe(&mut self, engine: &impl Engine) -> bool {
        let mut has_changed = false;
        for (number, state) in self.under_way.values_mut().filter(|_| self.steps.is_empty()) {
            let now = engine.import_state(*number);
            has_changed |= std::mem::replace(state, now) != now;
        }
        has_changed
    }
}
