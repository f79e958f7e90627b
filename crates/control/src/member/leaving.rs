//! The last steps of a retired store.
//!
//! After a loss of power or a restore, its map may be the only one that has its retirement, and a roll call would wait
//! for it for ever. So it stays, and shows that map, until a store with a current map has saved one that is as late.
//! It takes no other part meanwhile, since its map may also be of a history that a restore has given up.

use std::collections::BTreeSet;

use tidewell_model::{Millis, NodeId};

use super::{Member, MemberAction};
use crate::protocol::ToMember;

const WARN_EVERY: Millis = 10_000;

#[derive(Debug)]
pub(super) struct Leaving {
    ask_at: Millis,
    warn_at: Millis,
}

impl Member {
    pub(super) fn is_retired(&self) -> bool {
        self.atlas.is_retired(self.info.id())
    }

    pub(super) fn ask_to_leave(&mut self, now: Millis) {
        let next_at = now + self.patience();
        let leaving = self.leaving.get_or_insert(Leaving { ask_at: now, warn_at: now + WARN_EVERY });
        if now < leaving.ask_at {
            return;
        }
        leaving.ask_at = next_at;
        if now >= leaving.warn_at {
            leaving.warn_at = now + WARN_EVERY;
            tracing::warn!("this store is retired, and exits once a store of the running cluster knows that");
        }
        self.find_seeds();
        let seeds = Vec::from_iter(self.seeds.values().copied());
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

    pub(super) fn leave(&mut self) {
        self.actions.extend(self.is_retired().then_some(MemberAction::Retired));
    }
}

pub(super) fn concerns_the_retired(message: &ToMember) -> bool {
    use ToMember::{Farewell, Held, Moved, Seeking, ShowMap};
    matches!(message, ShowMap { .. } | Farewell | Held(_) | Seeking(_) | Moved(_))
}
