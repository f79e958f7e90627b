//! When each space next needs something done.

use std::collections::BTreeSet;

use tidewell_model::{HashMap, Name};

#[derive(Debug, Default)]
pub struct Agenda {
    in_order: BTreeSet<(u64, Name)>,
    due_at: HashMap<Name, u64>,
}

impl Agenda {
    pub fn set(&mut self, space: &Name, due: Option<u64>) {
        if let Some(old) = self.due_at.remove(space) {
            self.in_order.remove(&(old, space.clone()));
        }
        if let Some(due) = due {
            self.due_at.insert(space.clone(), due);
            self.in_order.insert((due, space.clone()));
        }
    }

    /// The earliest first.
    pub fn iter(&self) -> impl Iterator<Item = &(u64, Name)> {
        self.in_order.iter()
    }

    pub fn last_due(&self, now: u64) -> Option<Name> {
        let beyond = (now + 1, self.first_due(now)?);
        self.in_order.range(..beyond).rfind(|(due, _)| *due <= now).map(|(_, space)| space.clone())
    }

    pub fn first_due(&self, now: u64) -> Option<Name> {
        self.in_order.first().filter(|(due, _)| *due <= now).map(|(_, space)| space.clone())
    }
}
