//! Items that wait until what they rest on has committed and leadership is confirmed.
//!
//! The items held between two flushes share a gate. Any entry that is appended after the gate and
//! then commits proves both things at once, for a quorum accepted it in this term. Where there is no
//! such entry, a round of heartbeats that began after the gate proves leadership.

use std::collections::VecDeque;

struct Gate {
    items: usize,
    /// The last entry when the gate was made.
    index: u64,
    /// `None` if the items rest on the entry after `index`.
    round: Option<u64>,
}

pub(crate) struct Holds<T> {
    items: VecDeque<T>,
    gates: VecDeque<Gate>,
    ungated: usize,
}

impl<T> Holds<T> {
    pub fn new() -> Self {
        Self { items: VecDeque::new(), gates: VecDeque::new(), ungated: 0 }
    }

    pub fn push(&mut self, item: T) {
        self.items.push_back(item);
        self.ungated += 1;
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn has_ungated(&self) -> bool {
        self.ungated > 0
    }

    pub fn gate(&mut self, index: u64, round: Option<u64>) {
        if self.has_ungated() {
            self.gates.push_back(Gate { items: std::mem::take(&mut self.ungated), index, round });
        }
    }

    pub fn release(&mut self, applied: u64, confirmed_round: u64) -> impl Iterator<Item = T> {
        let is_open = |gate: &mut Gate| {
            applied > gate.index
                || (applied == gate.index && gate.round.is_some_and(|round| round <= confirmed_round))
        };
        let count: usize =
            std::iter::from_fn(|| self.gates.pop_front_if(is_open)).map(|gate| gate.items).sum();
        self.items.drain(..count)
    }

    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.items.into_iter()
    }
}
