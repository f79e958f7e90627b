//! Entries that were committed without this copy, for a disk that may have no room for them.
//!
//! Leaders write only what the stores that they hear from can take. So what a store has missed takes from its own room, and
//! waits for more. It may hold the very deletions that would make room, so in the end the copy gives its rows up for a
//! snapshot. A copy that its group needs keeps its rows, and goes on waiting.
//! See `journal/bugs/a-returning-store-filled-its-disk.md`.

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::{Millis, NodeId, mark};

use super::recover::is_sound;
use super::{Group, Phase};
use crate::Entry;
use crate::context::Context;
use crate::wire::Append;

#[derive(Clone, Copy)]
pub(super) struct Wait {
    /// It lasts for as long as the log ends here.
    last_index: u64,
    since: Millis,
}

impl<T> Group<T> {
    /// Takes the entries' bytes from the room, or says that they must be dropped. Those that reach the commit always pass.
    pub(super) fn must_put_off(&mut self, context: &mut Context<T>, append: &Append) -> bool {
        let (last_index, end) = (self.log().last().index, append.entries.last().map_or(0, |it| it.index));
        if end >= append.commit || end <= last_index || self.id == CONTROL_GROUP {
            return false;
        }
        if context.room_for_entries == 0 {
            mark!("entries that a copy has missed wait for room");
            let since = self.wait_for_room().map_or(context.now, |wait| wait.since);
            self.room_wait = Some(Wait { last_index, since });
            return true;
        }
        let bytes: usize = append.entries.iter().map(Entry::unpacked_bytes).sum();
        context.room_for_entries = context.room_for_entries.saturating_sub(bytes as u64);
        false
    }

    pub(super) fn wait_for_room(&self) -> Option<Wait> {
        self.room_wait.filter(|wait| wait.last_index == self.log().last().index)
    }

    /// Whether only a snapshot can still help.
    pub(super) fn has_waited_in_vain(&self, context: &Context<T>) -> bool {
        self.wait_for_room().is_some_and(|wait| context.now >= wait.since + context.config.quiet_ms)
            && context.room_for_entries == 0
            && self.can_be_done_without(context)
    }

    /// Whether two others, and a quorum, are there. Only a recovering copy knows what they hold, and only it drops rows.
    fn can_be_done_without(&self, context: &Context<T>) -> bool {
        let is_ahead = |node: &NodeId| match &self.phase {
            Phase::Recovering(recovery) => recovery.answers.get(node).is_some_and(|it| {
                is_sound(context, *node, it) && it.record.applied.index > self.log().last().index
            }),
            _ => true,
        };
        let counts =
            |node: &NodeId| *node != context.me() && !context.peers.is_silent(*node) && is_ahead(node);
        let layout = self.survey(context).newest.layout;
        layout.is_quorum(counts) && layout.nodes().filter(counts).count() >= 2
    }
}
