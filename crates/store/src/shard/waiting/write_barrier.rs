//! The one place where a write waits once it has been admitted.
//!
//! Each [`Reason`] has a module that says when it begins and ends, and none outlasts its deadline. A write that is let
//! through is called anew, so it may meet another reason. A restore or a deletion holds no write, but refuses it.

use std::collections::BTreeMap;

use tidewell_model::request::Request;
use tidewell_model::{Millis, Name, mark};

use crate::Context;
use crate::context::Asker;
use crate::format::encoded_size;
use crate::problem::{Problem, Result};
use crate::rules::MAX_WRITTEN_BYTES;
use crate::shard::Shard;

/// For each reason, so that none takes another's room. A cut holds all spaces, and has the room of one.
const SPACE_BYTES: usize = 16 << 20;
const SHARD_BYTES: usize = 64 << 20;
const REQUEST_BYTES: usize = 1_024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// A backup's snapshots are being taken.
    Cut,
    /// The holder has a turn, or the write is over the credit that its indexes leave.
    Turn,
    /// Followed values must catch up with the other kind of change.
    Alternation,
    /// They must take in the last change.
    Pacing,
    /// The versions that it expects, or the request that it cancels, are being looked up.
    Lookup,
}

pub type HeldWrite = (Asker, Name, Request);

#[derive(Debug, Default)]
struct HeldWrites {
    /// Each with its size, oldest first.
    writes: Vec<(Asker, Request, usize)>,
    bytes: usize,
}

#[derive(Debug, Default)]
pub struct WriteBarrier {
    held: BTreeMap<(Reason, Name), HeldWrites>,
    /// By reason.
    bytes: [usize; 5],
}

fn too_many_writes() -> Problem {
    let message = "too many writes are waiting for the space's handlers, indexes or documents, or for a backup to begin";
    Problem::overloaded(message)
}

impl WriteBarrier {
    pub fn hold(&mut self, reason: Reason, (asker, space, write): HeldWrite) -> Result<()> {
        let (key, total) = ((reason, space), &mut self.bytes[reason as usize]);
        let limit = if reason == Reason::Cut { SPACE_BYTES } else { SHARD_BYTES };
        if *total >= limit || self.held.get(&key).is_some_and(|held| held.bytes >= SPACE_BYTES) {
            return Err(too_many_writes());
        }
        let (held, bytes) = (self.held.entry(key).or_default(), REQUEST_BYTES + encoded_size(&write));
        (held.bytes, *total) = (held.bytes + bytes, *total + bytes);
        held.writes.push((asker, write, bytes));
        Ok(())
    }

    pub fn take(
        &mut self,
        reason: Reason,
        space: &Name,
        is_free: impl Fn(&Request) -> bool,
    ) -> Vec<HeldWrite> {
        self.take_some(reason, space, is_free, usize::MAX)
    }

    pub fn first(&self, reason: Reason, space: &Name) -> Option<&Request> {
        Some(&self.held.get(&(reason, space.clone()))?.writes.first()?.1)
    }

    pub fn take_first(&mut self, reason: Reason, space: &Name) -> Option<HeldWrite> {
        self.take_some(reason, space, |_| true, 1).pop()
    }

    fn take_some(
        &mut self,
        reason: Reason,
        space: &Name,
        is_free: impl Fn(&Request) -> bool,
        most: usize,
    ) -> Vec<HeldWrite> {
        let (key, total) = ((reason, space.clone()), &mut self.bytes[reason as usize]);
        let Some(held) = self.held.get_mut(&key) else { return Vec::new() };
        let free = Vec::from_iter(held.writes.extract_if(.., |it| is_free(&it.1)).take(most).map(
            |(asker, write, bytes)| {
                (held.bytes, *total) = (held.bytes - bytes, *total - bytes);
                (asker, space.clone(), write)
            },
        ));
        if held.writes.is_empty() {
            self.held.remove(&key);
        }
        free
    }

    pub fn take_all(&mut self, reason: Reason) -> Vec<HeldWrite> {
        let keys = Vec::from_iter(self.held.keys().filter(|key| key.0 == reason).cloned());
        keys.iter().flat_map(|(_, space)| self.take(reason, space, |_| true)).collect()
    }

    pub fn into_askers(self) -> impl Iterator<Item = Asker> {
        self.held.into_values().flat_map(|held| held.writes).map(|(asker, ..)| asker)
    }
}

impl Shard {
    pub(in crate::shard) fn reason_to_wait(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        request: &Request,
    ) -> Result<Option<Reason>> {
        use Request::{Commit, Deploy, DeployAll, RemoveProgram, Upgrade};
        let can_outdate_a_wave = matches!(
            request.unguarded(),
            Commit(_)
                | Deploy { .. }
                | DeployAll { is_rehearsal: false, .. }
                | Upgrade { .. }
                | RemoveProgram(_)
        );
        // A party whose turn has come must be through before the next one's.
        let has_its_turn =
            self.waiting.is_serving_a_line && self.waiting.alternation.deadline(space).is_some();
        let reason = if self.waiting.holds.holds_back(request) {
            return Ok(Some(Reason::Cut));
        } else if !has_its_turn && self.waiting.pacing.holds_back(space, request) {
            Reason::Pacing
        } else if can_outdate_a_wave && self.waiting.turns.holds_back(space, request) {
            Reason::Turn
        } else if can_outdate_a_wave && self.must_wait_in_line(context, space, request)? {
            Reason::Alternation
        } else if self.search_for(context, space, request)?.is_some_and(|search| !search.has_ended) {
            Reason::Lookup
        } else {
            return Ok(None);
        };
        // A write whose key has been used changes nothing, so it is in nobody's way.
        Ok((!self.edit(context, space, |edit| edit.keys().has_used_key_of(request))?).then_some(reason))
    }

    pub(in crate::shard) fn hold(
        &mut self,
        context: &mut Context<'_>,
        reason: Reason,
        write: HeldWrite,
    ) -> Result<()> {
        match (reason, write) {
            (Reason::Cut, (asker, _, Request::Deliver(_))) => self.waiting.holds.deliveries.push(asker),
            (Reason::Cut, write) => self.waiting.barrier.hold(reason, write)?,
            (Reason::Turn, write) => {
                mark!("a direct write waits for a turn");
                self.waiting.barrier.hold(reason, write)?;
            }
            (Reason::Alternation, write) => self.join_line(context, write)?,
            (Reason::Pacing, commit) => self.pace(context.now.mono, commit)?,
            (Reason::Lookup, write) => self.await_lookup(context.now.mono, write)?,
        }
        Ok(())
    }

    /// Takes writes that have waited. Their triggers can make them far larger than they were in the queue, and no
    /// back-pressure reaches them here.
    pub(in crate::shard) fn let_through(&mut self, context: &mut Context<'_>, writes: Vec<HeldWrite>) {
        let mut writes = writes.into_iter();
        self.let_each_through(context, |_| writes.next());
    }

    pub(in crate::shard) fn let_each_through(
        &mut self,
        context: &mut Context<'_>,
        mut next: impl FnMut(&mut Self) -> Option<HeldWrite>,
    ) {
        let full_at = self.written_bytes + MAX_WRITTEN_BYTES as u64;
        while let Some((asker, space, request)) = next(self) {
            if self.written_bytes < full_at {
                self.call(context, asker, &space, request, None);
            } else {
                self.counters.overload_refusals += 1;
                context.out.held.push(asker.reply(Err(too_many_writes().into_error().into())));
            }
        }
    }

    fn deadline(&self, reason: Reason, space: &Name) -> Option<Millis> {
        match reason {
            Reason::Cut => self.waiting.holds.lapses_at,
            Reason::Turn => self.waiting.turns.deadline(space),
            Reason::Alternation => self.waiting.alternation.deadline(space),
            Reason::Pacing => self.waiting.pacing.deadline(space),
            Reason::Lookup => self.waiting.lookups.deadline(space),
        }
    }

    pub(in crate::shard) fn check_deadlines(&self) {
        for (reason, space) in self.waiting.barrier.held.keys() {
            assert!(self.deadline(*reason, space).is_some(), "{space} waits for {reason:?} without an end");
        }
    }
}
