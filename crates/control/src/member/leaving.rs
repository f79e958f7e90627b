//! The last steps of a retired store.
//!
//! After a loss of power or a restore, its map may be the only one that has its retirement, and a roll call would wait
//! for it for ever. So it stays, and shows that map, until two stores with a current map have saved one that is as late.
//! It takes no other part meanwhile, since its map may also be of a history that a restore has given up.

use std::collections::BTreeSet;

use tidewell_model::{Millis, NodeId};

use super::{Member, MemberAction};
use crate::protocol::ToMember;

const WARN_EVERY: Millis = 10_000;
/// So many stores must have saved the retirement, since one of them may lose its disk.
pub(crate) const FAREWELLS: usize = 2;

#[derive(Debug)]
pub(super) struct Leaving {
    ask_at: Millis,
    warn_at: Millis,
    seen_off_by: BTreeSet<NodeId>,
}

impl Member {
    pub(super) fn is_retired(&self) -> bool {
        self.atlas.is_retired(self.info.id())
    }

    pub(super) fn ask_to_leave(&mut self, now: Millis) {
        let next_at = now + self.patience();
        let new = Leaving { ask_at: now, warn_at: now + WARN_EVERY, seen_off_by: BTreeSet::new() };
        let leaving = self.leaving.get_or_insert(new);
        if now < leaving.ask_at {
            return;
        }
        leaving.ask_at = next_at;
        if now >= leaving.warn_at {
            leaving.warn_at = now + WARN_EVERY;
            tracing::warn!("this store is retired, and exits once two stores of the running cluster know it");
        }
        self.find_seeds();
        let seeds = Vec::from_iter(self.seed_nodes().map(|&(seed, _)| seed));
        seeds.iter().for_each(|&seed| self.ask_whereabouts(seed));
        for node in BTreeSet::from_iter(self.atlas.control().iter().copied().chain(seeds)) {
            self.send(node, ToMember::Leaving { version: self.atlas.version() });
        }
    }

    /// Only a current map shows that no roll call is under way.
    pub(super) fn see_off(&mut self, store: NodeId, version: u64) {
        if self.has_current_map() && self.atlas.version() >= version {
            if self.saved_version < version {
                self.save();
            }
            self.send(store, ToMember::Farewell);
        }
    }

    pub(super) fn leave(&mut self, seen_off_by: NodeId) {
        let Some(leaving) = &mut self.leaving else { return };
        leaving.seen_off_by.insert(seen_off_by);
        if leaving.seen_off_by.len() >= FAREWELLS {
            self.actions.push(MemberAction::Retired);
        }
    }
}

pub(super) fn concerns_the_retired(message: &ToMember) -> bool {
    use ToMember::{Farewell, Held, Moved, Seeking, ShowMap};
    matches!(message, ShowMap { .. } | Farewell | Held(_) | Seeking(_) | Moved(_))
}
