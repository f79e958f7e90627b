//! What `onChange` events weigh. The store and the executor must agree on it.

use crate::{DocId, Name};

const EVENT_WEIGHT: usize = 128;
/// A payload without its id and values.
const PAYLOAD_FRAME: usize = r#"{"id":"","before":,"after":,"merged":true}"#.len();

/// Some triggers, as far as the weight of their events depends on them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Audience {
    pub triggers: usize,
    /// The lengths of their prefixes and of their programs' names.
    pub name_bytes: usize,
}

impl Audience {
    pub fn one(prefix: &str, program: &Name) -> Self {
        Self { triggers: 1, name_bytes: prefix.len() + program.len() }
    }

    /// That of one event for each trigger, if each takes this many rows.
    pub fn weight(self, space: &Name, rows: usize, payload_bytes: usize) -> usize {
        let frames = self.triggers * (EVENT_WEIGHT + 2 * space.len()) + self.name_bytes;
        rows * frames + self.triggers * payload_bytes
    }

    /// Nothing can refuse what replaces a derived value, so it leaves room for being the `before` of its like.
    pub fn weight_of_value(self, space: &Name, id: &DocId, value_bytes: usize) -> usize {
        self.weight(space, 1, 2 * (value_bytes + id.len()) + PAYLOAD_FRAME)
    }
}

impl std::iter::Sum for Audience {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            triggers: sum.triggers + one.triggers,
            name_bytes: sum.name_bytes + one.name_bytes,
        })
    }
}
