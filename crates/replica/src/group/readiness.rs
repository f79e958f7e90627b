//! Whether this copy has caught up and will keep its vote.
//!
//! Its own log cannot say: a leader that has yet to hear from it may be demoting it just then. So it answers a heartbeat,
//! and asks where the leader's log ends. Any demotion for its earlier silence lies before that end.

use tidewell_model::NodeId;

use super::Group;
use crate::context::Context;
use crate::layout::{Layout, Position, Standing};
use crate::wire::{Answer, Message};

/// The nonce of that question. The asker is not recovering.
pub(super) const AFTER_HEARTBEAT: Option<u64> = Some(0);

#[derive(Default)]
pub(super) struct Readiness {
    inquiry: Inquiry,
    /// In this start, and since it was last added to the group.
    has_voted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Inquiry {
    #[default]
    Due,
    Sent,
    Shown(Position),
}

impl<T> Group<T> {
    /// The leader may not have heard from this copy for a while.
    pub(super) fn doubt_vote(&mut self) {
        self.readiness.inquiry = Inquiry::Due;
        self.leadership.iter_mut().for_each(|leadership| leadership.doubt());
    }

    /// This node has sent nothing for seconds.
    pub fn on_own_silence(&mut self, context: &mut Context<T>) {
        self.doubt_vote();
        if let Some(leader) = self.leader().filter(|_| self.quiet_until.is_some()) {
            self.wake(context);
            self.send_probe(context, leader, None);
        }
    }

    pub(super) fn is_vote_in_doubt(&self) -> bool {
        !matches!(self.readiness.inquiry, Inquiry::Shown(_))
    }

    /// Follows the reply to a heartbeat.
    pub(super) fn ask_for_end_of_log(&mut self, context: &mut Context<T>, leader: NodeId) {
        self.readiness.inquiry = Inquiry::Sent;
        self.send_with_tickets(context, leader, Message::Probe(self.probe(AFTER_HEARTBEAT)));
    }

    pub(super) fn note_end_of_log(&mut self, context: &Context<T>, answer: &Answer) {
        let is_awaited = self.readiness.inquiry == Inquiry::Sent && answer.nonce == AFTER_HEARTBEAT;
        if is_awaited && answer.leading && answer.term == self.raft.term {
            self.readiness.inquiry = Inquiry::Shown(answer.last);
            self.quiet_until = self.quiet_until.map(|_| self.end_of_followers_quiet(context));
        }
    }

    pub(super) fn advance_readiness(&mut self, me: NodeId) {
        let layout = &self.record.layout;
        if self.is_vote_in_doubt() && self.leadership.as_ref().is_some_and(|it| !it.is_in_doubt(layout)) {
            self.readiness.inquiry = Inquiry::Shown(self.log().last());
        }
        self.readiness.has_voted = match layout.standing(me) {
            None => false,
            Some(Standing::Voter) => self.readiness.has_voted || self.has_caught_up(),
            Some(_) => self.readiness.has_voted,
        };
    }

    fn has_caught_up(&self) -> bool {
        self.is_active()
            && matches!(self.readiness.inquiry, Inquiry::Shown(end) if self.record.applied >= end)
    }

    fn is_and_stays(&self, holds: impl Fn(&Layout) -> bool) -> bool {
        self.has_caught_up() && holds(&self.record.layout) && self.proposed_layouts().all(|it| holds(&it))
    }

    pub fn has_caught_up_and_votes(&self, me: NodeId) -> bool {
        self.is_and_stays(|layout| layout.is_voter(me))
    }

    /// Whether it may have lost a vote that the group needs to outlive a failure. No move does that.
    pub fn may_have_lost_its_vote(&self, me: NodeId) -> bool {
        self.readiness.has_voted
            && !self.is_and_stays(|it| it.is_voter(me) || it.voters().count() > it.quorum())
    }
}
