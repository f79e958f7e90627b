//! Going on after a loss of power from which a store does not return.
//!
//! The others cannot tell whether one of their disks is old, so they wait for it. If none is, a majority of a group's
//! voters holds every acknowledged write. Only the operator can say so. A fence cannot be undone, so nothing is done
//! unless every group can then go on.
//!
//! A group that was down to two voters has no majority without one. But each of its commits needed both, so a takeover
//! loses nothing.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::{CONTROL_GROUP, Stranded};
use tidewell_model::era::Era;
use tidewell_model::routing::Route;
use tidewell_model::{ApiError, BootId, ErrorCode, NodeId, ShardId};

use super::{Salvage, label, names};
use crate::atlas::Atlas;
use crate::protocol::{Bequest, Holding};

impl Salvage {
    /// `resuming` gets the starts of the stores that are to go on, and `heirs` those that must take a group over.
    pub fn plan_resumption(
        &self,
        atlas: &Atlas,
        resuming: &mut BTreeMap<NodeId, BootId>,
        heirs: &mut Vec<(NodeId, Bequest)>,
    ) -> Result<Vec<Stranded>, ApiError> {
        self.check_the_lost_are_silent(atlas)?;
        let (mut starts, mut halved) = (BTreeMap::new(), BTreeSet::new());
        let refuse =
            |reason| ApiError::new(ErrorCode::NodeNeeded, format!("{reason}: {}", self.advice(atlas)));
        let waiting = self.try_resumption(atlas, &mut starts, &mut halved).map_err(refuse)?;
        self.plan_take_over(atlas, heirs)?;
        heirs.retain(|(_, it)| {
            halved.contains(&it.group) || it.parts.iter().any(|(part, _)| halved.contains(part))
        });
        resuming.extend(starts.into_iter().filter(|_| self.acts));
        Ok(waiting)
    }

    /// The groups that wait, or why one of them cannot go on. `halved` gets those that are left with half of their voters.
    pub(super) fn try_resumption(
        &self,
        atlas: &Atlas,
        starts: &mut BTreeMap<NodeId, BootId>,
        halved: &mut BTreeSet<ShardId>,
    ) -> Result<Vec<Stranded>, String> {
        let mut waiting = Vec::new();
        for (group, copies) in self.copies_by_group(atlas) {
            let newest = copies.iter().map(|(_, copy)| *copy).max_by_key(|copy| copy.route.generation);
            let members = newest.map_or(atlas.members(group), |copy| &copy.route.replicas);
            let calls_roll = group == CONTROL_GROUP && self.holds_up_roll_call();
            let lacks_member = members.iter().any(|it| self.lost.contains(it));
            if !calls_roll && (copies.iter().any(|(_, copy)| copy.leads) || !lacks_member) {
                continue;
            }
            let survivors = self.check_survivors(atlas, group, newest)?;
            if newest.is_some_and(|it| 2 * survivors.len() == it.voters.len()) {
                halved.insert(group);
                waiting.push(Stranded { group, survivors: names(atlas, &survivors), silent: Vec::new() });
                continue;
            }
            let recovering = Vec::from_iter(copies.iter().filter(|(_, copy)| copy.is_recovering));
            if calls_roll || !recovering.is_empty() {
                starts.extend(recovering.iter().map(|(store, copy)| (*store, copy.boot)));
                waiting.push(Stranded { group, survivors: names(atlas, &survivors), silent: Vec::new() });
            }
        }
        Ok(waiting)
    }

    fn check_survivors(
        &self,
        atlas: &Atlas,
        group: ShardId,
        newest: Option<&Holding>,
    ) -> Result<Vec<NodeId>, String> {
        let label = label(group);
        let Some(Holding { route, voters, rumour, .. }) = newest else {
            return Err(format!("no running store has a copy of {label}"));
        };
        let survivors = Vec::from_iter(voters.iter().copied().filter(|voter| !self.lost.contains(voter)));
        let is_majority = survivors.len() > voters.len() / 2;
        let needed = if is_majority { voters.clone() } else { self.possible_voters(route, voters) };
        for survivor in needed.iter().filter(|it| !self.lost.contains(it)) {
            let name = names(atlas, &[*survivor]).join("");
            let Some(holdings) = self.holdings.get(survivor) else {
                return Err(format!("{name} does not answer either"));
            };
            if !holdings.iter().any(|copy| copy.seems_sound && covers(&copy.route, route)) {
                return Err(format!(
                    "{name} started with an empty, old or damaged copy of {label}, or from a folder that was copied"
                ));
            }
        }
        if is_majority {
            return Ok(survivors);
        }
        // Any member may have got a vote since. But only after a takeover could one store commit alone.
        let members =
            BTreeSet::from_iter(route.replicas.iter().chain(&rumour.1).chain(atlas.members(group)).copied());
        let is_of_latest_era = Era::of(rumour.0.max(atlas.generation(group))) <= Era::of(route.generation);
        if survivors.is_empty() || members.intersection(&self.lost).count() > 1 || !is_of_latest_era {
            return Err(format!("the running stores are no majority of {label}"));
        }
        match self.silent(atlas).first() {
            Some(name) => Err(format!("{name} does not answer either")),
            None => Ok(survivors),
        }
    }

    /// Each later layout was committed by a quorum of the one before, and so is in a survivor's log. A learner that no
    /// log proposes has therefore never voted, and may as well be empty.
    fn possible_voters(&self, route: &Route, voters: &[NodeId]) -> Vec<NodeId> {
        let copies = || self.holdings.values().flatten().filter(|copy| covers(&copy.route, route));
        // Before version 7, only a voter that takes part and waits for just one other knows as much.
        let has_every_commit = |copy: &Holding| {
            copy.route.shard == route.shard
                && copy.voters == voters
                && !copy.is_recovering
                && copy.awaited.len() == 1
        };
        match copies().map(|copy| copy.proposals.as_ref()).collect::<Option<Vec<_>>>() {
            Some(all) => {
                let later =
                    all.into_iter().flatten().filter(|(generation, _)| *generation > route.generation);
                later.flat_map(|(_, voters)| voters).chain(voters).copied().collect()
            }
            None if copies().any(has_every_commit) => voters.to_vec(),
            None => route.replicas.clone(),
        }
    }
}

/// A copy that has yet to apply a split stands for both halves.
fn covers(copy: &Route, group: &Route) -> bool {
    (copy.shard == CONTROL_GROUP) == (group.shard == CONTROL_GROUP) && copy.range.contains(group.range.first)
}
