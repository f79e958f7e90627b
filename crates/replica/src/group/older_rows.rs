//! A copy that has lost its rows, and has a newer log than any other that answers.
//!
//! Their states may all be older than the one that it had. Its own log leads up from there, so it goes back to where
//! an earlier flush would have left it. It never goes back past a change of members or a split, so the others also
//! fetch its log and bring their states up to it.

use tidewell_model::{NodeId, mark};

use super::Group;
use super::recover::Recovery;
use crate::context::Context;
use crate::layout::{Contents, Position};
use crate::wire::Answer;

impl<T> Group<T> {
    /// The newest sound state of another copy that lies within this log, if this copy needs one.
    pub(super) fn state_within_log(&self, recovery: &Recovery) -> Option<Position> {
        let within = self.log().oldest().index..=self.log().last().index;
        let states = recovery.answers.values().map(|answer| &answer.record);
        let sound = states.filter(|it| it.contents == Contents::Whole && it.layout == self.record.layout);
        let newest = sound.map(|it| it.applied).filter(|it| within.contains(&it.index)).max();
        newest.filter(|_| self.record.contents == Contents::Partial && recovery.takeover.is_none())
    }

    /// No leader will bring this copy the entries that a copy without rows has, since that one cannot stand.
    pub(super) fn catch_up_for(&mut self, context: &mut Context<T>, node: NodeId, theirs: &Answer) {
        let is_stranded = theirs.record.contents == Contents::Partial && !theirs.may_be_old;
        let leads_on = (theirs.oldest.index..theirs.record.applied.index)
            .contains(&self.raft.raft_log.committed)
            && theirs.last > self.log().last()
            && theirs.last.term >= self.raft.term;
        if self.misses_a_leader(context) && is_stranded && leads_on {
            mark!("a copy fetches the log of one without rows");
            self.start_catching_up(context, node, self.raft.term);
        }
    }

    /// Says whether a state at `applied` can now be installed.
    pub(super) fn go_back_to(&mut self, context: &mut Context<T>, applied: Position) -> bool {
        if applied.index >= self.record.applied.index || !self.is_synced(context) {
            return false;
        }
        let Ok(Some(log)) = self.log().reloaded(applied) else { return false };
        mark!("a copy without rows goes back to an older state");
        let committed = self.raft.raft_log.committed;
        self.record.applied = applied;
        self.retention.forget_checkpoints();
        self.rebuild_raft(context, log);
        self.raft.raft_log.commit_to(committed);
        true
    }
}
