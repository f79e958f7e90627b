//! The last step of recovery: copying another's log.
//!
//! A voter stops at the end that it was first shown, because its group may be waiting for it. A learner follows
//! the moving end for as long as it gains on it. The leader's appends would bring the same entries in a burst,
//! which holds up every other group on both nodes.

use tidewell_model::{NodeId, mark};

use super::recover::{Recovery, Step};
use super::{Group, MAX_APPENDS_IN_FLIGHT};
use crate::Entry;
use crate::context::Context;
use crate::layout::Position;
use crate::wire::Fetched;

/// The most up-to-date log, and who has it.
#[derive(Clone, Copy)]
pub(super) struct Goal {
    pub source: NodeId,
    last: Position,
    /// Where it ended at first. Only that much is needed before the copy may take appends.
    first: Position,
    /// How many entries the copy lacked when it set out for `last`.
    stretch: u64,
    /// Where the source's log ended in its last reply.
    seen: Option<u64>,
}

impl Goal {
    pub fn new(source: NodeId, last: Position) -> Self {
        Self { source, last, first: last, stretch: u64::MAX, seen: None }
    }

    /// Each stretch is shorter than the one before by a quarter, so this ends.
    fn move_on(&mut self, reached: u64, last: Position) {
        let stretch = last.index.saturating_sub(reached);
        if (MAX_APPENDS_IN_FLIGHT as u64..self.stretch - self.stretch / 4).contains(&stretch) {
            mark!("a learner follows its source's log");
            (self.last, self.stretch) = (last, stretch);
        }
    }

    /// One chunk for each sync may be slower than the group writes. Appends do not wait for one another.
    fn give_up_if_outrun(&mut self, reached: u64, last: Position) {
        let lag = last.index.saturating_sub(reached);
        if self.stretch == u64::MAX {
            self.stretch = lag;
        } else if lag > self.stretch + self.stretch / 4 + MAX_APPENDS_IN_FLIGHT as u64
            && self.last > self.first
        {
            mark!("a learner is outrun by its source's log");
            self.last = self.first;
        }
    }

    /// The bytes by which a reply gains on the source. The rest is what any follower takes in meanwhile.
    fn gain(&mut self, reply: &Fetched) -> usize {
        let grown =
            self.seen.replace(reply.last.index).map_or(0, |seen| reply.last.index.saturating_sub(seen));
        reply.append.entries.iter().skip(grown as usize).map(|entry| entry.data.len()).sum()
    }
}

impl<T> Group<T> {
    /// As far as this copy knows, no quorum counts on it.
    pub(super) fn is_learner(&self, context: &Context<T>) -> bool {
        self.claim().is_some() && (self.is_spared || !self.record.layout.is_voter(context.me()))
    }

    /// A group with one copy goes first.
    pub(super) fn is_paced(&self, context: &Context<T>) -> bool {
        self.is_learner(context) && self.record.layout.voters().count() > 1
    }

    /// Whether a quorum counts on that copy, or the group has no other but this one.
    pub fn needs_copy(&self, node: NodeId) -> bool {
        self.record.layout.is_voter(node) || self.record.layout.voters().count() == 1
    }

    /// The goal is from before the snapshot, so a learner asks how far the log has got since.
    pub(super) fn fetch_after_snapshot(&mut self, context: &mut Context<T>, goal: Goal) {
        let after = self.raft.raft_log.committed;
        if self.is_learner(context) && goal.source != context.me() {
            self.set_step(context, Step::Fetching { goal, after });
        } else {
            self.fetch_up_to(context, goal, after);
        }
    }

    pub(super) fn fetch_up_to(&mut self, context: &mut Context<T>, goal: Goal, after: u64) {
        if self.log().last() < goal.last {
            mark!("a recovering copy fetches entries");
            return self.set_step(context, Step::Fetching { goal, after });
        }
        self.lost = false;
        self.touch_log(context);
        self.set_step(context, Step::Finishing);
    }

    pub(super) fn on_fetched(&mut self, context: &mut Context<T>, nonce: u64, reply: Option<Fetched>) {
        let Some(&mut Recovery { nonce: wanted, step: Step::Fetching { mut goal, after }, .. }) =
            self.recovery()
        else {
            return;
        };
        if nonce != wanted || reply.as_ref().is_some_and(|reply| reply.append.prev.index != after) {
            return;
        }
        if reply
            .as_ref()
            .is_some_and(|reply| reply.last > self.log().last() && self.is_forked_by_append(&reply.append))
        {
            return self.give_up_lost_history(context);
        }
        // Entries may give way only to those of a more up-to-date log. The source's may have changed.
        let usable = reply.filter(|reply| reply.last > self.log().last() && !reply.append.entries.is_empty());
        let Some(reply) = usable else {
            let is_reached = self.log().last() >= goal.last;
            return if is_reached {
                self.fetch_up_to(context, goal, after)
            } else {
                self.retry_recovery(context)
            };
        };
        if self.must_put_off(context, &reply.append)
            || !self.check(context, goal.source, reply.term, &reply.append)
        {
            return;
        }
        context.pace.spend(&context.config, &self.record.layout, goal.gain(&reply));
        if let Some(recovery) = self.recovery() {
            recovery.on_reply(context);
        }
        let Fetched { term, last, append } = reply;
        self.spend_vote(context, term);
        let committed = self.raft.raft_log.committed;
        if append.prev.index < committed {
            mark!("a fetch is overtaken by what has committed");
            return self.fetch_up_to(context, goal, committed);
        }
        let entries: Vec<_> = append.entries.into_iter().map(Entry::into_raft).collect();
        let appended =
            self.raft.raft_log.maybe_append(append.prev.index, append.prev.term, append.commit, &entries);
        self.collect(context);
        let Some((_, after)) = appended else { return self.retry_recovery(context) };
        if self.is_learner(context) && self.log().last() >= goal.last {
            goal.move_on(after, last);
        } else {
            goal.give_up_if_outrun(after, last);
        }
        self.fetch_up_to(context, goal, after);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far a copy fetches that takes ten entries at a time, while its source's log grows by `growth`.
    fn fetched(first: u64, growth: u64) -> u64 {
        let at = |index| Position { term: 1, index };
        let (mut goal, mut reached, mut last) = (Goal::new(NodeId(1), at(first)), 0, 1_000);
        loop {
            (reached, last) = (reached + 10, last + growth);
            if reached >= goal.last.index {
                goal.move_on(reached, at(last));
            } else {
                goal.give_up_if_outrun(reached, at(last));
            }
            if reached >= goal.last.index {
                return reached;
            }
        }
    }

    #[test]
    fn a_learner_follows_a_moving_log_only_while_it_gains() {
        assert!(fetched(1_000, 5) > 1_900 && fetched(0, 5) > 1_900);
        assert_eq!(fetched(1_000, 15), 1_000);
        assert!(fetched(0, 20) < 350, "after a snapshot, it gives up in mid-stretch");
    }
}
