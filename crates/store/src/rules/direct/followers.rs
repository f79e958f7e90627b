//! Counts a commit's deferred events by their prefix, since it may owe one to each of thousands of programs for each
//! of thousands of documents.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{HashMap, Name, Text};

use super::deferred::Debt;
use crate::format::rows::ValueChange;

/// The programs that follow one prefix.
struct OfPrefix {
    told: Vec<Name>,
    left_out: Vec<Name>,
    changes: u64,
    /// How many of those were a program's own first values.
    spared: HashMap<Text, u64>,
}

/// Holds only while the same programs are left out.
#[derive(Default)]
pub(super) struct Followers(HashMap<Text, OfPrefix>);

impl Followers {
    /// Takes the triggers of one prefix, and adds those that are not left out to `told`. True if there are others.
    pub fn count(
        &mut self,
        change: &ValueChange,
        triggers: &BTreeSet<(Text, Name)>,
        debts: &BTreeMap<Name, Debt>,
        told: &mut Vec<(Text, Name)>,
    ) -> bool {
        let Some((prefix, _)) = triggers.first().filter(|_| !debts.is_empty()) else {
            told.extend(triggers.iter().filter(|(_, program)| !change.spares(program)).cloned());
            return false;
        };
        let known = self.0.entry(prefix.clone()).or_insert_with(|| {
            let (left_out, told) =
                triggers.iter().map(|it| it.1.clone()).partition(|it| debts.contains_key(it));
            OfPrefix { told, left_out, changes: 0, spared: HashMap::default() }
        });
        known.changes += 1;
        if let Some(own) = change.spared() {
            *known.spared.entry(own.into()).or_default() += 1;
        }
        told.extend(known.told.iter().filter(|it| !change.spares(it)).map(|it| (prefix.clone(), it.clone())));
        known.left_out.iter().any(|it| !change.spares(it))
    }

    pub fn settle(&mut self, debts: &mut BTreeMap<Name, Debt>) {
        for (prefix, known) in std::mem::take(&mut self.0) {
            for program in known.left_out {
                let events = known.changes - known.spared.get(program.as_str()).unwrap_or(&0);
                debts.entry(program).or_default().add(&prefix, events);
            }
        }
    }
}
