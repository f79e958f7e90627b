//! Going on after a loss of power from which a store does not return.
//!
//! The others cannot tell whether one of their disks is old, so they wait for it. If none is, a majority of a group's
//! voters holds every acknowledged write. Only the operator can say so. A fence cannot be undone, so nothing is done
//! unless every group can then go on.
//!
//! A group that was down to two voters has no majority without one. But each of its commits needed both, so a takeover
//! loses nothing.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::{CONTROL_GROUP, Question, Stranded};
use tidewell_model::era::Era;
use tidewell_model::routing::Route;
use tidewell_model::{ApiError, BootId, ErrorCode, Message, NodeId, ShardId};

use super::{Salvage, label, names};
use crate::atlas::Atlas;
use crate::protocol::{Bequest, Holding, ToController, ToMember};

const OTHER_REMEDY: &str =
    "start the stores that are away, or see `tidewell cluster recover`, which may lose writes";

/// What a store whose copy of the control group waits for `stores` answers to an operator's question.
pub fn name_the_awaited(message: &[u8], stores: Vec<NodeId>) -> Option<Message> {
    if stores.is_empty() {
        return None;
    }
    let ToController::Ask { number, question } = postcard::from_bytes(message).ok()? else { return None };
    Some(ToMember::Awaiting { number, question, stores }.into())
}

/// Why a question cannot be answered, and what to do about it.
pub(crate) fn awaiting(atlas: &Atlas, question: &Question, stores: &[NodeId]) -> ApiError {
    let code = if *question == Question::Status { ErrorCode::Unavailable } else { ErrorCode::NodeNeeded };
    ApiError::new(code, why_awaited(atlas, stores))
}

pub(crate) fn why_awaited(atlas: &Atlas, stores: &[NodeId]) -> String {
    let names = names(atlas, stores).join(",");
    let control = atlas.control();
    // The map may have yet to hear of the takeover that fenced them.
    let is_missed =
        |member: &&NodeId| stores.contains(member) && atlas.fenced_stores().all(|it| it != **member);
    let is_majority = 2 * control.iter().filter(is_missed).count() > control.len();
    let command = if is_majority { "recover --lost" } else { "resume --without" };
    format!(
        "the restarted stores wait for {names}, since one of their disks might be old: start it, or if it is gone \
         for good, run `tidewell cluster {command} {names}`"
    )
}

impl Salvage {
    /// `resuming` gets the starts of the stores that are to go on, and `heirs` those that must take a group over.
    pub fn plan_resumption(
        &self,
        atlas: &Atlas,
        resuming: &mut BTreeMap<NodeId, BootId>,
        heirs: &mut Vec<(NodeId, Bequest)>,
    ) -> Result<Vec<Stranded>, ApiError> {
        self.check_the_lost_are_silent(atlas)?;
        let (mut waiting, mut starts, mut halved) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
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
        self.plan_take_over(atlas, heirs)?;
        heirs.retain(|(_, it)| {
            halved.contains(&it.group) || it.parts.iter().any(|(part, _)| halved.contains(part))
        });
        resuming.extend(starts.into_iter().filter(|_| self.acts));
        Ok(waiting)
    }

    fn check_survivors(
        &self,
        atlas: &Atlas,
        group: ShardId,
        newest: Option<&Holding>,
    ) -> Result<Vec<NodeId>, ApiError> {
        let refuse = |reason: String| Err(ApiError::new(ErrorCode::NodeNeeded, reason));
        let label = label(group);
        let Some(Holding { route, voters, rumour, .. }) = newest else {
            return refuse(format!("no running store has a copy of {label}: {OTHER_REMEDY}"));
        };
        let survivors = Vec::from_iter(voters.iter().copied().filter(|voter| !self.lost.contains(voter)));
        let is_majority = survivors.len() > voters.len() / 2;
        let needed = if is_majority { voters } else { &route.replicas };
        for survivor in needed.iter().filter(|it| !self.lost.contains(it)) {
            let name = names(atlas, &[*survivor]).join("");
            let Some(holdings) = self.holdings.get(survivor) else {
                return refuse(format!("{name} does not answer either: start it, or name it too"));
            };
            if !holdings.iter().any(|copy| copy.seems_sound && covers(&copy.route, route)) {
                return refuse(format!(
                    "{name} started with an empty, old or damaged copy of {label}, or from a folder that was copied: \
                     {OTHER_REMEDY}"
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
            return refuse(format!("the running stores are no majority of {label}: {OTHER_REMEDY}"));
        }
        match self.silent(atlas).first() {
            Some(name) => refuse(format!("{name} does not answer either: start it, or name it too")),
            None => Ok(survivors),
        }
    }
}

/// A copy that has yet to apply a split stands for both halves.
fn covers(copy: &Route, group: &Route) -> bool {
    (copy.shard == CONTROL_GROUP) == (group.shard == CONTROL_GROUP) && copy.range.contains(group.range.first)
}
