//! Whom a node asks for the time. Each has a few of its own, however large the cluster is.
//!
//! The stores form a ring in the order of their ids. A node asks the one after itself, so that all are heard, and those
//! at three places that follow from its id, so that news spreads in few steps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewell_model::cluster::Sighting;
use tidewell_model::time::{Bounds, Moment};
use tidewell_model::{Millis, NodeId, Text};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::steps::Baseline;

/// Up to this many stores are all asked.
const FEW: usize = 8;
const PLACES: u64 = 4;
/// A silent store's turn goes to the next, among this many. Without a bound, an overload would link all with all.
const STORES_AT_A_PLACE: usize = 4;
pub(super) const SILENT_AFTER: Millis = 1_500;
const EXCHANGES_KEPT: usize = 32;

/// A store on another machine.
pub(super) struct Store {
    pub machine: Text,
    /// What its clock showed last. It serves only to notice a jump.
    pub clock: Option<Bounds>,
    pub baseline: Option<Baseline>,
    pub asked_at: Option<Millis>,
    unanswered_since: Option<Millis>,
    /// It has had a link with this node for reasons of its own.
    pub has_called: bool,
    /// When each of its last answers was asked for, and when it was given. The newest comes first.
    exchanges: VecDeque<(Millis, Moment)>,
    /// What two answers took. The second was asked for after the first had come, so one stall cannot delay both.
    round_trips: [Millis; 2],
    timed_at: Millis,
}

impl Store {
    pub fn on(machine: Text) -> Self {
        let (clock, asked_at, unanswered_since, has_called, exchanges) = Default::default();
        Self {
            machine,
            clock,
            baseline: None,
            asked_at,
            unanswered_since,
            has_called,
            exchanges,
            round_trips: [0; 2],
            timed_at: 0,
        }
    }

    /// How long its answers steadily take.
    pub fn lag(&self) -> Millis {
        self.round_trips[0].min(self.round_trips[1])
    }

    pub fn is_silent(&self, now: Millis) -> bool {
        self.unanswered_since.is_some_and(|since| now >= since + SILENT_AFTER)
    }

    pub fn note_question(&mut self, now: Millis) {
        self.asked_at = Some(now);
        self.unanswered_since.get_or_insert(now);
    }

    /// Returns the answer's sightings by this node's monotonic clock, or `None` if a later answer has overtaken it.
    ///
    /// Either monotonic clock may have stood still, so no age is passed on. A clock that was read after the store had
    /// answered a question was read after that was asked.
    pub fn take_answer(
        &mut self,
        (asked_at, given): (Millis, Moment),
        now: Millis,
        sightings: &[Sighting],
    ) -> Option<Vec<Sighting>> {
        self.unanswered_since = None;
        if asked_at >= self.timed_at {
            (self.round_trips, self.timed_at) = ([self.round_trips[1], now.saturating_sub(asked_at)], now);
        }
        if self.exchanges.front().is_some_and(|&(last, _)| last > asked_at) {
            return None;
        }
        self.exchanges.retain(|(_, earlier)| earlier.line == given.line);
        self.exchanges.push_front((asked_at, given));
        self.exchanges.truncate(EXCHANGES_KEPT);
        let convert = |&Sighting { store, after, clock }: &Sighting| {
            let &(asked_at, answered) = self.exchanges.iter().find(|(_, answered)| answered.ms <= after)?;
            let earliest = clock.earliest + given.ms as i64 - now as i64;
            let latest = clock.latest + answered.ms as i64 - asked_at as i64;
            Some(Sighting { store, after: asked_at, clock: Bounds::at(earliest).join(Bounds::at(latest)) })
        };
        Some(sightings.iter().filter_map(convert).collect())
    }
}

#[derive(Default)]
pub(super) struct Neighbours {
    pub stores: BTreeMap<NodeId, Store>,
}

impl Neighbours {
    /// Through how many nodes a sighting may have to pass.
    pub fn relays(&self) -> u64 {
        if self.stores.len() <= FEW { 0 } else { u64::from(self.stores.len().ilog(3)) }
    }

    /// A node that hears nobody asks all that it ever would. `holders` stand in where a whole place is silent.
    pub fn choose(
        &self,
        me: NodeId,
        now: Millis,
        hears_nobody: bool,
        holders: impl FnOnce() -> BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        if self.relays() == 0 {
            return self.stores.keys().copied().collect();
        }
        let ring = |from: NodeId| self.stores.range(from..).chain(self.stores.range(..from));
        let (mut chosen, mut passed_over) = (BTreeSet::new(), Vec::new());
        let mut pick = |stores: &mut dyn Iterator<Item = (&NodeId, &Store)>| {
            for (&node, store) in stores {
                if hears_nobody || store.is_silent(now) {
                    passed_over.push((store.asked_at, node));
                } else if chosen.insert(node) {
                    return true;
                }
            }
            false
        };
        let far = (1..PLACES).map(|place| NodeId(xxh3_64_with_seed(&me.0.to_le_bytes(), place)));
        let places = [me].into_iter().chain(far);
        let missing = places.filter(|&place| !pick(&mut ring(place).take(STORES_AT_A_PLACE))).count();
        if missing > 0 {
            let holders = holders();
            let callers = ring(me).filter(|(_, store)| store.has_called && !store.is_silent(now));
            let mut others = callers.take(FEW).chain(ring(me).filter(|it| holders.contains(it.0)).take(FEW));
            (0..missing).for_each(|_| _ = pick(&mut others));
        }
        // One of the silent is asked in turn, since it may be back.
        passed_over.sort_unstable();
        passed_over.truncate(if hears_nobody { usize::MAX } else { 1 });
        chosen.extend(passed_over.into_iter().map(|(_, node)| node));
        chosen
    }
}
