//! Which halves of a split go on under the leadership of the whole, and so keep its leases and the lanes' caches.
//!
//! A holder runs ahead of the log, and a lane's filters know only the keys that it has written. So a half keeps the
//! leadership only if all that the whole's lanes wrote has committed, and nobody else has served it since. Otherwise it
//! starts cold, as after an election. No condition rests on a clock. See `journal/splits.md`.

use std::collections::BTreeMap;

use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{Leadership, ShardId, SpaceHash, mark};
use tidewell_store::AgeClock;

/// What the sessions of one leadership share.
#[derive(Clone)]
pub(super) struct Reign {
    pub leadership: Leadership,
    pub age_clock: AgeClock,
    /// Stands for the last row of the change log, when the last of them ended.
    pub heir_of_log: Leadership,
}

/// Each entry serves at most one session, the next of its shard.
#[derive(Default)]
pub(super) struct Lineage {
    /// The sessions whose every proposal was handed to their group, with the term in which they began.
    complete: BTreeMap<ShardId, (Reign, Route)>,
    /// By their first hashes: the upper halves of those that are known to have committed, with their generations.
    upper_halves: BTreeMap<SpaceHash, (Reign, HashRange, u64)>,
}

impl Lineage {
    pub fn on_last_proposal(&mut self, reign: Reign, route: Route) {
        self.complete.insert(route.shard, (reign, route));
    }

    /// For a session that begins. It `is_first` if nobody has served its group before.
    pub fn inherit(&mut self, route: &Route, is_first: bool) -> Option<Reign> {
        let (own, parents) =
            (self.complete.remove(&route.shard), self.upper_halves.remove(&route.range.first));
        if let Some((reign, range, generation)) = parents {
            let is_untouched = is_first && (range, generation) == (route.range, route.generation);
            match is_untouched {
                true => mark!("the upper half of a split keeps its leadership"),
                false => mark!("the upper half of a split has had another leader"),
            }
            return is_untouched.then_some(reign);
        }
        let (reign, whole) = own.filter(|(_, whole)| route.range.last < whole.range.last)?;
        // A group serves again within a term only once its whole log has committed.
        if (whole.term, whole.generation + 1) != (route.term, route.generation) {
            mark!("an election has come between a shard's last proposals and its split");
            return None;
        }
        mark!("the lower half of a split keeps its leadership");
        let upper = HashRange { first: route.range.last + 1, last: whole.range.last };
        self.upper_halves.insert(upper.first, (reign.clone(), upper, route.generation));
        Some(reign)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(first: SpaceHash, last: SpaceHash, generation: u64, term: u64) -> Route {
        let (range, replicas) = (HashRange { first, last }, Vec::new());
        Route { shard: first + 1, range, generation, term, leader: None, replicas }
    }

    /// Which of the sessions keep the leadership, after a complete one of 0 ..= 99 in generation 3 and term 7.
    fn keepers<const N: usize>(sessions: [(Route, bool); N]) -> [bool; N] {
        let mut lineage = Lineage::default();
        let reign = Reign {
            leadership: Leadership::draw(&[1]),
            age_clock: AgeClock::default(),
            heir_of_log: Leadership::NONE,
        };
        lineage.on_last_proposal(reign, route(0, 99, 3, 7));
        sessions.map(|(route, is_first)| lineage.inherit(&route, is_first).is_some())
    }

    #[test]
    fn each_half_keeps_the_leadership_once_and_only_if_nothing_can_have_come_between() {
        let (lower, upper) = (|| (route(0, 49, 4, 7), false), || (route(50, 99, 4, 2), true));
        assert_eq!(keepers([lower(), upper(), lower(), upper()]), [true, true, false, false]);
        assert_eq!(keepers([upper(), lower()]), [false, true]);
        assert_eq!(keepers([(route(0, 49, 4, 8), false), upper()]), [false, false]);
        assert_eq!(keepers([(route(0, 49, 9, 7), false), upper()]), [false, false]);
        assert_eq!(keepers([(route(0, 99, 3, 7), false), lower(), upper()]), [false, false, false]);
        assert_eq!(keepers([lower(), (route(50, 99, 4, 3), false), upper()]), [true, false, false]);
        assert_eq!(keepers([lower(), (route(50, 99, 9, 2), true)]), [true, false]);
    }
}
