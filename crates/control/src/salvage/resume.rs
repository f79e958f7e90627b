//! Going on after a loss of power from which a store does not return.
//!
//! The others cannot tell whether one of their disks is old, so they wait for it. If none is, a majority of a group's
//! voters holds every acknowledged write. Only the operator can say so. A fence cannot be undone, so nothing is done
//! unless every group can then go on.

use std::collections::BTreeMap;

use tidewell_model::cluster::{CONTROL_GROUP, Question, Stranded};
use tidewell_model::routing::Route;
use tidewell_model::{ApiError, BootId, ErrorCode, Message, NodeId, ShardId};

use super::{Salvage, label, names};
use crate::atlas::Atlas;
use crate::protocol::{Holding, ToController, ToMember};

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
    format!(
        "the restarted stores wait for {names}, since one of their disks might be old: start it, or if it is gone \
         for good, run `tidewell cluster resume --without {names}`"
    )
}

impl Salvage {
    /// `resuming` gets the starts of the stores that are to go on.
    pub fn plan_resumption(
        &self,
        atlas: &Atlas,
        resuming: &mut BTreeMap<NodeId, BootId>,
    ) -> Result<Vec<Stranded>, ApiError> {
        self.check_the_lost_are_silent(atlas)?;
        let (mut waiting, mut starts) = (Vec::new(), BTreeMap::new());
        for (group, copies) in self.copies_by_group(atlas) {
            let newest = copies.iter().map(|(_, copy)| *copy).max_by_key(|copy| copy.route.generation);
            let members = newest.map_or(atlas.members(group), |copy| &copy.route.replicas);
            let calls_roll = group == CONTROL_GROUP && self.holds_up_roll_call();
            let lacks_member = members.iter().any(|it| self.lost.contains(it));
            if !calls_roll && (copies.iter().any(|(_, copy)| copy.leads) || !lacks_member) {
                continue;
            }
            let survivors = self.check_survivors(atlas, group, newest)?;
            let recovering = Vec::from_iter(copies.iter().filter(|(_, copy)| copy.is_recovering));
            if calls_roll || !recovering.is_empty() {
                starts.extend(recovering.iter().map(|(store, copy)| (*store, copy.boot)));
                waiting.push(Stranded { group, survivors: names(atlas, &survivors), silent: Vec::new() });
            }
        }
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
        let Some(Holding { route, voters, .. }) = newest else {
            return refuse(format!("no running store has a copy of {label}: {OTHER_REMEDY}"));
        };
        let survivors = Vec::from_iter(voters.iter().copied().filter(|voter| !self.lost.contains(voter)));
        for survivor in &survivors {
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
        if survivors.len() <= voters.len() / 2 {
            return refuse(format!("the running stores are no majority of {label}: {OTHER_REMEDY}"));
        }
        Ok(survivors)
    }
}

/// A copy that has yet to apply a split stands for both halves.
fn covers(copy: &Route, group: &Route) -> bool {
    (copy.shard == CONTROL_GROUP) == (group.shard == CONTROL_GROUP) && copy.range.contains(group.range.first)
}
