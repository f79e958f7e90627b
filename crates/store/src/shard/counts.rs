//! Counts the rows of spaces that may be over their limit, one space at a time.

use std::collections::VecDeque;

use tidewell_model::{Millis, Name};

use super::Shard;
use crate::Context;
use crate::rules::Count;

const BYTES_PER_TICK: usize = 2 << 20;
/// After a count comes a pause as long as it took, and at least this.
const LEAST_PAUSE: Millis = 1_000;

#[derive(Debug, Default)]
pub struct Counts {
    /// The first is being counted, or is next.
    spaces: VecDeque<Name>,
    /// With the time at which it began.
    under_way: Option<(Count, Millis)>,
    next_at: Millis,
}

impl Counts {
    pub fn ask_for(&mut self, space: &Name) {
        // A count that has begun may have passed the rows that have gone since.
        if !self.spaces.iter().skip(usize::from(self.under_way.is_some())).any(|waiting| waiting == space) {
            self.spaces.push_back(space.clone());
        }
    }
}

impl Shard {
    pub(super) fn count_rows(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        let Some(space) = self.counts.spaces.front().filter(|_| now >= self.counts.next_at).cloned() else {
            return;
        };
        let (count, began) = self.counts.under_way.take().unwrap_or((Count::default(), now));
        match self.chore(context, &space, |edit| edit.count(count, BYTES_PER_TICK)).flatten() {
            Some(unfinished) => self.counts.under_way = Some((unfinished, began)),
            None => {
                self.counts.spaces.pop_front();
                self.counts.next_at = now + LEAST_PAUSE.max(now - began);
            }
        }
    }
}
