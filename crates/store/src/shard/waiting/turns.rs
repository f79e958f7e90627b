//! Turns: direct writes wait, so that a wave which keeps losing to them can commit.
//!
//! Writers cannot starve, because a turn lapses, and all that waited go through before the next can
//! begin. The executor cannot, because each turn that lapses makes its next one twice as long.
//! It prolongs a turn for as long as it has decided to wait for a run's loads.
//! Waves are checked all the same, so a turn that is lost with its leader costs only a retry.
//!
//! Writes that are over their [`IndexCredit`] wait for the same reason.

use std::collections::BTreeMap;

use tidewell_model::message::CallId;
use tidewell_model::request::{Commit, Request};
use tidewell_model::wave::IndexLag;
use tidewell_model::{Millis, Name, Seq, mark};

use super::index_credit::IndexCredit;
use super::write_barrier::Reason;
use crate::Context;
use crate::shard::Shard;

const FIRST_TURN: Millis = 2_000;
/// Only keeps the length from overflowing. On a crowded thread a run may take any time.
const MAX_DOUBLINGS: u32 = 32;
/// How long the end of a turn bears on the next.
const MEMORY: Millis = 30_000;

#[derive(Debug)]
struct TakenTurn {
    seq: Seq,
    lapses_at: Millis,
    doublings: u32,
}

#[derive(Clone, Copy, Debug)]
enum Ending {
    Lapsed {
        doublings: u32,
    },
    /// By the wave of this call.
    Used(CallId),
}

#[derive(Debug, Default)]
pub struct Turns {
    taken: BTreeMap<Name, TakenTurn>,
    /// When and how each space's last turn ended.
    past: BTreeMap<Name, (Millis, Ending)>,
    credits: BTreeMap<Name, IndexCredit>,
}

impl Turns {
    pub fn is_taken(&self, space: &Name) -> bool {
        self.taken.contains_key(space)
    }

    pub fn holds_back(&self, space: &Name, write: &Request) -> bool {
        self.is_taken(space) || self.credits.get(space).is_some_and(|it| it.is_exceeded_by(write))
    }

    pub fn any_may_lapse(&self) -> bool {
        !(self.taken.is_empty() && self.credits.is_empty())
    }

    pub fn set_credit(&mut self, space: &Name, lag: Option<&IndexLag>, now: Millis) {
        match lag {
            Some(lag) => self.credits.entry(space.clone()).or_default().renew(lag, now),
            None if self.credits.is_empty() => {}
            None => drop(self.credits.remove(space)),
        }
    }

    pub fn charge(&mut self, space: &Name, commit: &Commit) {
        self.credits.get_mut(space).into_iter().for_each(|it| it.charge(commit));
    }

    pub fn seq_of(&self, space: &Name) -> Option<Seq> {
        self.taken.get(space).map(|turn| turn.seq)
    }

    /// Ends the turn that a committed wave, which had seen this much, has used.
    pub fn use_up(&mut self, space: &Name, seen: Seq, call: CallId, now: Millis) {
        if self.taken.get(space).is_some_and(|turn| seen >= turn.seq) {
            self.taken.remove(space);
            self.past.insert(space.clone(), (now, Ending::Used(call)));
        }
    }

    /// Returns the seq after which no direct write commits. Asking again does not extend a turn.
    pub fn take(&mut self, space: &Name, seq: Seq, call: CallId, now: Millis) -> Seq {
        let doublings = match self.past.get(space) {
            // A late copy of the request for the last turn: no wave would come to end this one.
            Some((_, Ending::Used(wave))) if (CallId { number: 0, ..*wave }..*wave).contains(&call) => {
                mark!("a late copy asks for a turn that has been used");
                return seq;
            }
            Some((_, Ending::Lapsed { doublings })) => MAX_DOUBLINGS.min(doublings + 1),
            _ => 0,
        };
        let turn = TakenTurn { seq, lapses_at: now + (FIRST_TURN << doublings), doublings };
        self.taken.entry(space.clone()).or_insert(turn).seq
    }

    pub fn prolong(&mut self, space: &Name, seq: Seq, now: Millis) {
        if let Some(turn) = self.taken.get_mut(space).filter(|turn| turn.seq == seq) {
            turn.lapses_at = turn.lapses_at.max(now + FIRST_TURN);
        }
    }

    pub fn deadline(&self, space: &Name) -> Option<Millis> {
        self.taken.get(space).map(|it| it.lapses_at).or(self.credits.get(space).map(|it| it.lapses_at))
    }

    /// The spaces whose turns or credits must end now.
    pub fn lapse(&mut self, now: Millis) -> Vec<Name> {
        self.past.retain(|_, (at, _)| now < *at + MEMORY);
        let lapsing = self.taken.iter().filter(|(_, turn)| now >= turn.lapses_at).map(|(space, turn)| {
            self.past.insert(space.clone(), (now, Ending::Lapsed { doublings: turn.doublings }));
            space.clone()
        });
        let silent =
            self.credits.iter().filter(|(space, it)| now >= it.lapses_at && !self.taken.contains_key(*space));
        lapsing.chain(silent.map(|(space, _)| space.clone())).collect()
    }
}

impl Shard {
    /// Ends the space's turn, and the limit on its writes.
    pub(in crate::shard) fn end_turn(&mut self, context: &mut Context<'_>, space: &Name) {
        self.waiting.turns.taken.remove(space);
        self.waiting.turns.credits.remove(space);
        self.let_allowed_through(context, space);
    }

    pub(in crate::shard) fn let_allowed_through(&mut self, context: &mut Context<'_>, space: &Name) {
        if !self.waiting.turns.is_taken(space) {
            let writes = self
                .waiting
                .barrier
                .take(Reason::Turn, space, |write| !self.waiting.turns.holds_back(space, write));
            self.let_through(context, writes);
        }
    }
}
