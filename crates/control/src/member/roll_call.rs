//! Hearing every store, for a control group that has no proof that its disks are current: see [`Census`].
//!
//! The store's steering asks for as long as it needs the result. The map that is learnt on the way may name more stores.

use std::collections::BTreeSet;

use tidewell_model::{Millis, NodeId};

use super::Member;
use crate::census::{Census, Copies};
use crate::protocol::{Holding, ToForeman, ToMember};
use crate::salvage::why_awaited;

/// Answers are dropped once nobody has asked for this long.
const KEPT_FOR: Millis = 5_000;
/// After this long, stores that have not answered are named to the operator.
const PATIENCE: Millis = 1_000;
/// A store that the map has as absent may be starting with the others, and have the latest snapshot.
const WAIT_FOR_THE_ABSENT: Millis = 2_000;
/// A roll call that begins later than this after the operator's word is not the one that they meant.
const EXCUSED_FOR: Millis = 60_000;
const WARN_EVERY: Millis = 10_000;

#[derive(Debug)]
pub(super) struct RollCall {
    began_at: Millis,
    wanted_at: Millis,
    ask_at: Millis,
    warn_at: Millis,
    copies: Copies,
    /// The stores whose copies are known, and those of them whose maps are too.
    surveyed: BTreeSet<NodeId>,
    heard: BTreeSet<NodeId>,
}

impl Member {
    pub(super) fn call_roll(&mut self, now: Millis) {
        let roll = self.roll_call.take().filter(|roll| now < roll.wanted_at + KEPT_FOR);
        self.excused.retain(|_, at| roll.is_some() || now < *at + EXCUSED_FOR);
        let (copies, surveyed, heard) = Default::default();
        let new = RollCall {
            began_at: now,
            wanted_at: now,
            ask_at: now,
            warn_at: now + WARN_EVERY / 2,
            copies,
            surveyed,
            heard,
        };
        let mut roll = RollCall { wanted_at: now, ..roll.unwrap_or(new) };
        let unheard = Vec::from_iter(self.unheard(&roll));
        let mut absent =
            Vec::from_iter(unheard.iter().copied().filter(|&it| self.atlas.open_absence(it).is_none()));
        if absent.is_empty() && self.is_alone(&roll) {
            absent.clone_from(&unheard);
        }
        if now >= roll.ask_at {
            roll.ask_at = now + 2 * self.patience();
            unheard.into_iter().for_each(|store| self.send(store, ToForeman::Survey));
        }
        if now >= roll.warn_at && !absent.is_empty() {
            roll.warn_at = now + WARN_EVERY;
            tracing::warn!("{}: start it, or see `tidewell status`", why_awaited(&self.atlas, &absent));
        }
        if now >= roll.began_at + PATIENCE {
            self.send(self.info.id(), ToForeman::Absent(absent));
        }
        self.roll_call = Some(roll);
        self.conclude_roll_call();
    }

    /// Its own disk is then all that says who is absent, and that may be the one old disk.
    fn is_alone(&self, roll: &RollCall) -> bool {
        roll.heard.iter().all(|&store| store == self.info.id())
    }

    fn unheard(&self, roll: &RollCall) -> impl Iterator<Item = NodeId> {
        let has_waited = roll.wanted_at >= roll.began_at + WAIT_FOR_THE_ABSENT && !self.is_alone(roll);
        self.atlas.stores().filter(move |&store| {
            let is_given_up =
                has_waited && self.atlas.open_absence(store).is_some() && !roll.surveyed.contains(&store);
            !roll.heard.contains(&store) && !self.excused.contains_key(&store) && !is_given_up
        })
    }

    pub(super) fn note_copies(&mut self, store: NodeId, holdings: &[Holding]) {
        if let Some(roll) = &mut self.roll_call {
            roll.copies.hear(store, holdings);
            roll.surveyed.insert(store);
            self.send(store, ToMember::ShowMap { since: self.atlas.version() });
        }
    }

    /// Its map is no later than `version`.
    pub(super) fn note_map(&mut self, store: NodeId, version: u64) {
        if let Some(roll) = &mut self.roll_call
            && roll.surveyed.contains(&store)
            && version <= self.atlas.version()
        {
            roll.heard.insert(store);
            self.conclude_roll_call();
        }
    }

    fn conclude_roll_call(&mut self) {
        if self.has_map()
            && self.roll_call.as_ref().is_some_and(|roll| self.unheard(roll).next().is_none())
            && let Some(roll) = self.roll_call.take()
        {
            let missing = self.excused.keys().copied().filter(|store| !roll.heard.contains(store));
            let fences = self.fences_for_census(missing.collect());
            let census = Census::new(&self.atlas, roll.copies, fences);
            self.send(self.info.id(), ToForeman::Census(Box::new(census)));
        }
    }
}
