//! The rows that have arrived, and are still stored. They go with their space's next write, so a busy space makes no edit
//! for them. Failing that they go with any write of the shard, so they make no log entry of their own.
//! A new leader sends them again, which the marks absorb.

use std::collections::VecDeque;

use tidewell_model::{HashMap, Millis, Name};

use crate::Context;
use crate::problem::Result;
use crate::rules::Trim;
use crate::shard::{Shard, report};

/// How long they wait for such a write, unless they are this many.
const DELAY: Millis = 1_000;
const MOST_ROWS: u64 = 4_096;
/// For the last part of that time, another space's write will do.
const LAST_CALL: Millis = 500;
const SPACES_PER_TICK: usize = 256;

#[derive(Debug)]
struct OfSpace {
    trims: Vec<Trim>,
    rows: u64,
    due: Millis,
}

#[derive(Debug, Default)]
pub struct Trims {
    spaces: HashMap<Name, OfSpace>,
    /// Some have been trimmed since.
    due: VecDeque<(Millis, Name)>,
    rows: u64,
    /// What the shard had written when they last had the chance to go along.
    written_bytes: u64,
}

impl Trims {
    pub fn add(&mut self, space: &Name, trim: Trim, now: Millis) {
        let (rows, due) = (trim.1.end - trim.1.start, now + DELAY);
        let own = self.spaces.entry(space.clone()).or_insert_with(|| {
            self.due.push_back((due, space.clone()));
            OfSpace { trims: Vec::new(), rows: 0, due }
        });
        own.trims.push(trim);
        (own.rows, self.rows) = (own.rows + rows, self.rows + rows);
        if own.rows >= MOST_ROWS && own.due > now {
            own.due = now;
            self.due.push_front((now, space.clone()));
        }
    }

    pub fn take(&mut self, space: &Name) -> Option<Vec<Trim>> {
        let own = self.spaces.remove(space)?;
        self.rows -= own.rows;
        Some(own.trims)
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub fn first_due(&self) -> Option<Millis> {
        self.due.front().map(|(due, _)| *due)
    }
}

impl Shard {
    pub(in crate::shard) fn trim_overdue(&mut self, context: &mut Context<'_>) {
        self.trim_those_due_by(context, context.now.mono);
    }

    /// Just before the shard's writes are sealed, if it has any.
    pub(super) fn trim_in_company(&mut self, context: &mut Context<'_>) {
        if self.drain.trims.rows > 0
            && (self.has_open_edits() || self.drain.trims.written_bytes < self.written_bytes)
        {
            self.trim_those_due_by(context, context.now.mono + LAST_CALL);
        }
        self.drain.trims.written_bytes = self.written_bytes;
    }

    fn trim_those_due_by(&mut self, context: &mut Context<'_>, time: Millis) {
        let mut budget = SPACES_PER_TICK;
        while budget > 0
            && let Some((due, space)) = self.drain.trims.due.pop_front_if(|(due, _)| *due <= time)
        {
            if self.drain.trims.spaces.get(&space).is_some_and(|own| own.due <= due) {
                budget -= 1;
                self.trim(context, &space);
            }
        }
        if self.drain.trims.due.is_empty() && self.drain.flows.is_empty() {
            // Gives back the room that a burst has left.
            (self.drain.trims, self.drain.flows) = Default::default();
        }
    }

    pub(in crate::shard) fn trim(&mut self, context: &mut Context<'_>, space: &Name) {
        if let Err(problem) = self.try_to_trim(context, space) {
            report(context, space, problem);
        }
    }

    pub(super) fn try_to_trim(&mut self, context: &mut Context<'_>, space: &Name) -> Result<()> {
        let Some(trims) = self.drain.trims.take(space) else { return Ok(()) };
        let trimmed = self.edit_in_any_state(context, space, |edit| {
            edit.outbox().trim(trims.iter().cloned());
            Ok(())
        });
        trimmed.inspect_err(|_| {
            trims.into_iter().for_each(|it| self.drain.trims.add(space, it, context.now.mono))
        })
    }
}
