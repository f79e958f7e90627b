//! What to tell the operator of stores that are waited for. A command is advised only if its own plan accepts the survey.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::Question;
use tidewell_model::{ApiError, ErrorCode, Message, Millis, NodeId};

use super::{Remedy, Salvage, names};
use crate::atlas::Atlas;
use crate::protocol::{ToController, ToMember};

/// What a store whose copy of the control group waits for `stores` answers to an operator's question.
pub fn name_the_awaited(message: &[u8], stores: Vec<NodeId>) -> Option<Message> {
    if stores.is_empty() {
        return None;
    }
    let ToController::Ask { number, question } = postcard::from_bytes(message).ok()? else { return None };
    Some(ToMember::Awaiting { number, question, stores }.into())
}

pub(crate) fn why_awaited(atlas: &Atlas, stores: &[NodeId]) -> String {
    let names = names(atlas, stores).join(",");
    format!("the other stores wait for {names}, which may have writes that they lack")
}

impl Salvage {
    /// For a question that cannot be answered without `stores`.
    pub fn for_advice(now: Millis, number: u64, question: &Question, stores: Vec<NodeId>) -> Self {
        let code = if *question == Question::Status { ErrorCode::Unavailable } else { ErrorCode::NodeNeeded };
        Self { lost: BTreeSet::from_iter(stores), ..Self::new(now, number, &[], Remedy::Advise(code), false) }
    }

    pub fn explain_wait(&self, atlas: &Atlas, code: ErrorCode) -> ApiError {
        let reason = why_awaited(atlas, &Vec::from_iter(self.lost.iter().copied()));
        ApiError::new(code, format!("{reason}: {}", self.advice(atlas)))
    }

    /// One of two voters says only after some seconds that it waits for just the other.
    fn may_soon_resume(&self, atlas: &Atlas, silent: &BTreeSet<NodeId>) -> bool {
        let mut later = Self { lost: silent.clone(), ..self.clone() };
        let of_voters = later
            .holdings
            .iter_mut()
            .flat_map(|(store, copies)| copies.iter_mut().filter(move |copy| copy.voters.contains(store)));
        for copy in of_voters {
            if copy.voters.len() == 2 && !copy.is_recovering && copy.awaited.is_empty() {
                copy.awaited.extend(copy.voters.iter().filter(|voter| silent.contains(voter)));
            }
        }
        later.try_resumption(atlas, &mut BTreeMap::new(), &mut BTreeSet::new()).is_ok()
    }

    /// It prefers the command that loses nothing, and then the one that names fewer stores.
    pub(super) fn advice(&self, atlas: &Atlas) -> String {
        let silent = BTreeSet::from_iter(atlas.stores().filter(|&store| !self.has_holdings_of(store)));
        let by_copies =
            self.holdings.values().flatten().flat_map(|copy| copy.awaited.iter().chain(&copy.absent));
        let awaited = &silent & &by_copies.chain(&self.lost).copied().collect();
        if awaited.is_empty() {
            return "it answers by now, so ask again, and if this lasts, check its disk and its links".into();
        }
        let can_resume = |lost: &&BTreeSet<NodeId>| {
            let trial = Self { lost: (*lost).clone(), ..self.clone() };
            trial.try_resumption(atlas, &mut BTreeMap::new(), &mut BTreeSet::new()).is_ok()
        };
        let (command, stores, risk) = match [&awaited, &silent].into_iter().find(can_resume) {
            Some(stores) => ("resume --without", stores, ""),
            None if self.may_soon_resume(atlas, &silent) => {
                return "it has not been silent for long enough to tell what helps, so ask again in a few seconds".into();
            }
            None => ("recover --lost", &silent, ", which may lose writes"),
        };
        let names = names(atlas, &Vec::from_iter(stores.iter().copied())).join(",");
        let they_are = if stores.len() > 1 { "they are" } else { "it is" };
        format!(
            "start {names}, or if {they_are} gone for good, run `tidewell cluster {command} {names}`{risk}"
        )
    }
}
