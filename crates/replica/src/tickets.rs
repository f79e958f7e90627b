//! Which copies have forgotten nothing, and what this node knows of the other members' copies.
//!
//! A marker speaks for one machine. A store may have run on another since, and then its first disk is old although
//! the marker there agrees. So each copy has a **ticket**: the boot id of the start in which it last had to ask every
//! voter. Those have synced the ticket before they answered. A copy that comes back with a superseded one is thus
//! found out by any quorum.
//!
//! One voter that knows another ticket proves nothing, since its own disk may be the old one. The claim is then **disputed**,
//! and the copy does not pass for sound until a quorum has confirmed it after all, or it has recovered.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::{BootId, NodeId, ShardId};

use crate::LogWrite;
use crate::layout::{Rumour, encode_stored};
use crate::marker::{STAMP, Verdict};

/// The log keeps the tickets as the state of this group.
pub(crate) const TICKETS: ShardId = STAMP - 1;
/// Superseded tickets are kept so that a late message cannot bring one back.
const KEPT_FOR_A_COPY: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub boot: BootId,
    /// It is from an earlier start, and no quorum has confirmed it yet.
    pub is_claim: bool,
}

/// What is known of one of this node's copies. Of most that are recovering, nothing is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Recall {
    /// It took part in Raft under this ticket when the log was last written.
    Whole(BootId),
    /// It had that ticket, and was catching up with the leader of this term.
    Lagging(BootId, u64),
    /// It is known to have forgotten something, and has not recovered since.
    Faulty,
    /// As `Whole`, with what it can vouch for.
    WholeSince(BootId, Since),
}

/// Indexes in a copy's log, since which it has forgotten nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Since {
    /// It vouches for the children of later splits.
    pub recovered: Option<u64>,
    /// From here on it was a contender in each layout before that of `generation`.
    pub contender: u64,
    pub generation: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tickets {
    own: BTreeMap<ShardId, Recall>,
    /// The newest last. Under this node's own id is the ticket with which another has disputed its claim.
    others: BTreeMap<(ShardId, NodeId), Vec<BootId>>,
    /// The copies that a salvage has kept, and their children. Each may have the last rows of a shard that split off later.
    #[serde(deserialize_with = "empty_if_missing")]
    salvaged: BTreeSet<ShardId>,
    /// The takeovers that copies have halted for. Nobody else need remember one, if the heir has no vote.
    #[serde(deserialize_with = "empty_if_missing")]
    halts: BTreeMap<ShardId, Rumour>,
    #[serde(skip)]
    has_changed: bool,
}

/// What an earlier release stored ends before this field.
fn empty_if_missing<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    stored: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(stored).unwrap_or_default())
}

/// Replaces a stopped store's tickets with the note that its copies of `shards` are salvaged.
pub fn note_of_salvage(shards: &[ShardId]) -> (ShardId, LogWrite) {
    let salvaged = shards.iter().copied().filter(|&shard| shard != CONTROL_GROUP).collect();
    (TICKETS, LogWrite::State(encode_stored(&Tickets { salvaged, ..Tickets::default() })))
}

impl Tickets {
    /// The change goes into the first batch, whose stamp would otherwise prove the old tickets at the next start.
    pub fn apply(&mut self, verdict: Verdict, groups: impl Iterator<Item = ShardId>) {
        match verdict {
            Verdict::Current => {}
            Verdict::Unknown => self.own.retain(|_, recall| *recall == Recall::Faulty),
            Verdict::Outdated => self.own = groups.map(|group| (group, Recall::Faulty)).collect(),
        }
        self.has_changed |= verdict != Verdict::Current;
    }

    pub fn own(&self, group: ShardId) -> Option<Recall> {
        self.own.get(&group).copied()
    }

    pub fn set_own(&mut self, group: ShardId, recall: Option<Recall>) {
        let old = match recall {
            Some(recall) => self.own.insert(group, recall),
            None => self.own.remove(&group),
        };
        self.has_changed |= old != recall;
    }

    pub fn of(&self, group: ShardId, node: NodeId) -> Option<BootId> {
        self.others.get(&(group, node))?.last().copied()
    }

    pub fn note(&mut self, group: ShardId, node: NodeId, ticket: Ticket) {
        let known = self.others.entry((group, node)).or_default();
        if known.is_empty() || !ticket.is_claim && !known.contains(&ticket.boot) {
            known.push(ticket.boot);
            known.drain(..known.len().saturating_sub(KEPT_FOR_A_COPY));
            self.has_changed = true;
        }
    }

    pub fn is_disputed(&self, group: ShardId, me: NodeId) -> bool {
        self.of(group, me).is_some()
    }

    pub fn dispute(&mut self, group: ShardId, me: NodeId, boot: BootId) {
        self.note(group, me, Ticket { boot, is_claim: true });
    }

    pub fn end_dispute(&mut self, group: ShardId, me: NodeId) {
        self.has_changed |= self.others.remove(&(group, me)).is_some();
    }

    pub fn is_salvaged(&self, group: ShardId) -> bool {
        self.salvaged.contains(&group)
    }

    pub fn note_split(&mut self, parent: ShardId, child: ShardId) {
        self.has_changed |= self.is_salvaged(parent) && self.salvaged.insert(child);
    }

    pub fn end_salvage(&mut self, group: ShardId) {
        self.has_changed |= self.salvaged.remove(&group);
    }

    pub fn halts(&self) -> &BTreeMap<ShardId, Rumour> {
        &self.halts
    }

    pub fn note_halt(&mut self, group: ShardId, halt: Rumour) {
        if self.halts.get(&group).is_none_or(|known| known.generation < halt.generation) {
            self.halts.insert(group, halt);
            self.has_changed = true;
        }
    }

    /// The copy has recovered into `generation`.
    pub fn end_halt(&mut self, group: ShardId, generation: u64) {
        if self.halts.get(&group).is_some_and(|halt| halt.generation <= generation) {
            self.halts.remove(&group);
            self.has_changed = true;
        }
    }

    pub fn forget(&mut self, group: ShardId) {
        self.halts.remove(&group);
        self.end_salvage(group);
        self.own.remove(&group);
        // Its parent must no longer vouch for it, should an older engine have the split applied again.
        for recall in self.own.values_mut() {
            if let Recall::WholeSince(_, since) = recall {
                since.recovered = None;
            }
        }
        self.others.retain(|&(of, _), _| of != group);
        self.has_changed = true;
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    pub fn take_change(&mut self) -> Option<Bytes> {
        std::mem::take(&mut self.has_changed).then(|| encode_stored(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::decode_stored;

    #[test]
    fn the_tickets_of_earlier_releases_are_read() {
        let stored = (
            BTreeMap::from([(1_u64, Recall::Whole(5))]),
            BTreeMap::from([((1_u64, NodeId(2)), vec![6_u64])]),
        );
        let tickets: Tickets = decode_stored(TICKETS, &encode_stored(&stored)).unwrap();
        assert_eq!((tickets.own(1), tickets.of(1, NodeId(2))), (Some(Recall::Whole(5)), Some(6)));
        assert!(!tickets.is_salvaged(1));
        let of_format_3 = encode_stored(&(stored, BTreeSet::from([1_u64])));
        let tickets: Tickets = decode_stored(TICKETS, &of_format_3).unwrap();
        assert!(tickets.is_salvaged(1) && tickets.halts().is_empty());
    }
}
