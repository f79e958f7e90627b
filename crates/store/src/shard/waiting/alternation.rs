//! Commits that skip triggers, other changes, and handlers go by turns where triggers follow derived values.
//!
//! The values must catch up between the two kinds of change, which they never would under a steady flow of one kind.
//! So a change that has to wait is held, and holds back all of the other kind that come after it.
//! If the values take too long it is refused. A party that is refused again keeps its place for as long as it comes back.

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::request::Request;
use tidewell_model::wave::{Verdict, Wave};
use tidewell_model::{Millis, Name, Seq};

use super::write_barrier::{HeldWrite, Reason};
use crate::Context;
use crate::format::Header;
use crate::problem::Result;
use crate::rules::{can_stop_a_program, values_are_behind};
use crate::shard::Shard;

/// How long the first in a line may wait, or stay away.
const PATIENCE: Millis = 8_000;
/// How long a party's refusal bears on its next wait.
const MEMORY: Millis = 60_000;
/// How long handlers may go on with a backlog after their first commit, once they may write.
const HANDLERS_SHARE: Millis = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Skipping,
    Firing,
    Handlers,
    /// The space's move to its release, which fires triggers too. No write is held for it.
    Release,
}

impl Party {
    fn of(request: &Request) -> Self {
        match request.unguarded() {
            Request::Commit(commit) if commit.skips_triggers => Self::Skipping,
            _ => Self::Firing,
        }
    }

    fn skips(self) -> bool {
        self == Self::Skipping
    }
}

#[derive(Debug)]
struct Waiting {
    party: Party,
    /// Its writes have been refused, and none has come back yet.
    is_away: bool,
    /// For handlers, the space's seq when they were refused. Their turn is for all events up to it.
    refused_at: Seq,
}

/// Has each party at most once, and is never empty.
#[derive(Debug)]
struct PartyLine {
    parties: VecDeque<Waiting>,
    lapses_at: Millis,
}

#[derive(Debug, Default)]
pub struct Alternation {
    lines: BTreeMap<Name, PartyLine>,
    /// When each party last waited in vain.
    lapses: BTreeMap<(Name, Party), Millis>,
}

impl Alternation {
    pub fn any_waits(&self) -> bool {
        !self.lines.is_empty()
    }

    pub fn skipping_is_next(&self, space: &Name) -> bool {
        self.first(space) == Some(Party::Skipping)
    }

    pub fn deadline(&self, space: &Name) -> Option<Millis> {
        self.lines.get(space).map(|line| line.lapses_at)
    }

    fn parties(&self, space: &Name) -> impl Iterator<Item = &Waiting> {
        self.lines.get(space).into_iter().flat_map(|line| &line.parties)
    }

    fn first(&self, space: &Name) -> Option<Party> {
        self.parties(space).next().map(|it| it.party)
    }

    fn join(&mut self, space: &Name, party: Party, now: Millis) -> &mut Waiting {
        let new = PartyLine { parties: VecDeque::new(), lapses_at: now + PATIENCE };
        let parties = &mut self.lines.entry(space.clone()).or_insert(new).parties;
        let at = parties.iter().position(|it| it.party == party).unwrap_or_else(|| {
            parties.push_back(Waiting { party, is_away: false, refused_at: 0 });
            parties.len() - 1
        });
        &mut parties[at]
    }

    fn on_runs(&mut self, space: &Name, header: &Header, now: Millis) {
        let Some(handlers) = self.parties(space).find(|it| it.party == Party::Handlers) else { return };
        if header.pending_events == 0 || header.first_event > handlers.refused_at {
            self.leave(space, Party::Handlers, now);
        } else if !header.barrier().keeps_off(false)
            && let Some(line) =
                self.lines.get_mut(space).filter(|line| line.parties[0].party == Party::Handlers)
        {
            line.lapses_at = line.lapses_at.min(now + HANDLERS_SHARE);
        }
    }

    /// Notes that the first has waited in vain. Handlers wait only for a commit that was taken, so they need not
    /// have done so before.
    fn keeps_its_place(&mut self, space: &Name, now: Millis) -> bool {
        let Some(party) = self.parties(space).next().filter(|it| !it.is_away).map(|it| it.party) else {
            return false;
        };
        self.lapses.insert((space.clone(), party), now).is_some() || party == Party::Handlers
    }

    /// Begins the first party's wait anew, once all writes have been refused.
    fn renew(&mut self, space: &Name, now: Millis) {
        let Some(line) = self.lines.get_mut(space) else { return };
        let first = line.parties[0].party;
        (line.lapses_at, line.parties[0].is_away) = (now + PATIENCE, first != Party::Handlers);
        line.parties.retain(|it| it.party == first || it.party == Party::Handlers);
    }

    fn leave(&mut self, space: &Name, party: Party, now: Millis) {
        let Some(line) = self.lines.get_mut(space) else { return };
        let was_first = line.parties[0].party == party;
        line.parties.retain(|it| it.party != party);
        if line.parties.is_empty() {
            self.lines.remove(space);
        } else if was_first {
            line.lapses_at = now + PATIENCE;
        }
    }
}

impl Shard {
    /// Without a holder the values cannot catch up, so nothing is held for them.
    pub(in crate::shard) fn must_wait_in_line(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        request: &Request,
    ) -> Result<bool> {
        let party = Party::of(request);
        let skips = party.skips();
        Ok(!self.waiting.is_serving_a_line
            && (self
                .waiting
                .alternation
                .parties(space)
                .any(|it| it.party.skips() != skips || it.party == party)
                || self.is_behind_other_kind(context, space, skips)?)
            && self.header(context, space)?.lease.is_some())
    }

    pub(in crate::shard) fn join_line(&mut self, context: &mut Context<'_>, held: HeldWrite) -> Result<()> {
        let (space, party) = (held.1.clone(), Party::of(&held.2));
        self.waiting.barrier.hold(Reason::Alternation, held)?;
        self.waiting.alternation.join(&space, party, context.now.mono).is_away = false;
        self.move_line(context, &space);
        Ok(())
    }

    /// For a space that could not take its release. A steady flow of commits that skip triggers would keep it out for ever.
    pub(in crate::shard) fn line_up_release(&mut self, context: &mut Context<'_>, space: &Name) {
        if !self.waiting.is_serving_a_line
            && self.is_behind_other_kind(context, space, false).unwrap_or(false)
            && self.header(context, space).is_ok_and(|header| header.lease.is_some())
        {
            self.waiting.alternation.join(space, Party::Release, context.now.mono).is_away = false;
        }
    }

    fn is_behind_other_kind(&mut self, context: &mut Context<'_>, space: &Name, skips: bool) -> Result<bool> {
        Ok(self.header(context, space)?.barrier().keeps_off(skips)
            && self.edit(context, space, |edit| edit.triggers().follows_derived_values())?)
    }

    pub(in crate::shard) fn move_line_after(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        wave: &Wave,
        verdict: Option<Verdict>,
    ) {
        if (verdict == Some(Verdict::FollowedFirst) || self.waiting.alternation.first(space).is_some())
            && let Ok(header) = self.header(context, space)
        {
            match verdict {
                Some(Verdict::FollowedFirst) => {
                    self.waiting.alternation.join(space, Party::Handlers, context.now.mono).refused_at =
                        header.seq;
                }
                Some(Verdict::Committed) if !wave.handled.is_empty() => {
                    self.waiting.alternation.on_runs(space, &header, context.now.mono);
                }
                _ => {}
            }
        }
        self.move_line(context, space);
    }

    pub(in crate::shard) fn move_line(&mut self, context: &mut Context<'_>, space: &Name) {
        // A write that goes on after a failed check meets the failure itself, and reports it.
        while let Some(party @ (Party::Skipping | Party::Firing | Party::Release)) =
            self.waiting.alternation.first(space)
            && !self.waiting.alternation.parties(space).next().is_some_and(|it| it.is_away)
            && !self.waiting.turns.is_taken(space)
            && !self.is_behind_other_kind(context, space, party.skips()).unwrap_or(false)
        {
            self.serve_first(context, space);
        }
    }

    /// The rules refuse its writes if the values are still behind.
    fn serve_first(&mut self, context: &mut Context<'_>, space: &Name) {
        let Some(party) = self.waiting.alternation.first(space) else { return };
        self.waiting.alternation.leave(space, party, context.now.mono);
        if party == Party::Release {
            self.waiting.is_serving_a_line = true;
            self.bring_to_its_release(context, space);
            self.waiting.is_serving_a_line = false;
        }
        let writes = self.waiting.barrier.take(Reason::Alternation, space, |write| Party::of(write) == party);
        self.serve_writes(context, writes);
    }

    fn serve_writes(&mut self, context: &mut Context<'_>, writes: Vec<HeldWrite>) {
        self.waiting.is_serving_a_line = true;
        self.let_through(context, writes);
        self.waiting.is_serving_a_line = false;
    }

    /// For a space that has been closed to writes: none of those that wait may reach what it becomes.
    pub(in crate::shard) fn end_line(&mut self, context: &mut Context<'_>, space: &Name) {
        self.stop_pacing(context, space);
        self.stop_looking_up(context, space);
        while self.waiting.alternation.first(space).is_some() {
            self.serve_first(context, space);
        }
    }

    pub(in crate::shard) fn move_lapsed_lines(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        self.waiting.alternation.lapses.retain(|_, at| now < *at + MEMORY);
        let lapsed = self.waiting.alternation.lines.iter().filter(|(_, line)| now >= line.lapses_at);
        for space in Vec::from_iter(lapsed.map(|(space, _)| space.clone())) {
            let skips = self.waiting.alternation.skipping_is_next(&space);
            if self.is_behind_other_kind(context, &space, skips).unwrap_or(false)
                && self.header(context, &space).is_ok_and(|header| header.lease.is_some())
                && self.waiting.alternation.keeps_its_place(&space, now)
            {
                self.waiting.alternation.renew(&space, now);
                let remedies = self.waiting.barrier.take(Reason::Alternation, &space, can_stop_a_program);
                self.serve_writes(context, remedies);
                for (asker, ..) in self.waiting.barrier.take(Reason::Alternation, &space, |_| true) {
                    context.out.held.push(asker.reply(Err(values_are_behind(skips).into_error().into())));
                }
            } else {
                self.serve_first(context, &space);
                self.move_line(context, &space);
            }
        }
    }
}
