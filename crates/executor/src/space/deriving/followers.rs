//! The derived values that triggers follow, which must get into a wave though no one reads them.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::program::Program;
use tidewell_model::triggers::Audience;
use tidewell_model::wave::{IdRange, Write};
use tidewell_model::{Millis, Name, Text};

use super::graph::downstream;
use crate::cache::span::Span;
use crate::cache::{CellIx, Status, StoredNode};
use crate::space::Space;

#[derive(Default)]
pub struct Followers {
    /// The triggers on each prefix of derived values.
    prefixes: BTreeMap<Text, Audience>,
    /// The store takes no writes until it hears that the followed values are current. But the commit that it waits to
    /// let in may be refused, so a wave asks again at this time.
    pub must_catch_up: Option<Millis>,
    /// A value that writes have kept out of earlier waves is current, so handlers wait for the cut.
    pub has_a_value_to_catch: bool,
}

fn prefixes_of(program: Option<&Program>) -> impl Iterator<Item = &Text> {
    program
        .into_iter()
        .flat_map(|program| &program.manifest.triggers)
        .filter(|prefix| prefix.starts_with('@'))
}

impl Followers {
    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    pub fn replace(&mut self, name: &Name, old: Option<&Program>, new: Option<&Program>) {
        for prefix in prefixes_of(new) {
            let all = self.prefixes.entry(prefix.clone()).or_default();
            *all = [*all, Audience::one(prefix, name)].into_iter().sum();
        }
        for prefix in prefixes_of(old) {
            let all = self.prefixes.get_mut(prefix).expect("it was counted with its program");
            all.triggers -= 1;
            all.name_bytes -= Audience::one(prefix, name).name_bytes;
            if all.triggers == 0 {
                self.prefixes.remove(prefix);
            }
        }
    }

    /// The triggers that follow the value.
    pub fn audience(&self, id: &str) -> Audience {
        let longest = if self.is_empty() { 0 } else { id.len() };
        (1..=longest).filter_map(|length| self.prefixes.get(&id[..length])).copied().sum()
    }

    pub fn follow(&self, id: &str) -> bool {
        self.audience(id).triggers > 0
    }
}

impl Space {
    /// The prefixes of derived values to which the deploy of these programs would add a trigger.
    pub(in crate::space) fn newly_followed(&self, programs: &[(Name, Option<Program>)]) -> BTreeSet<Text> {
        let added = programs.iter().flat_map(|(name, new)| {
            let old = BTreeSet::from_iter(prefixes_of(self.programs.get(name)));
            prefixes_of(new.as_ref()).filter(move |prefix| !old.contains(prefix))
        });
        added.cloned().collect()
    }

    /// The prefixes of derived values that these programs follow.
    pub(in crate::space) fn followed_by(&self, names: &BTreeSet<Name>) -> BTreeSet<Text> {
        names.iter().flat_map(|name| prefixes_of(self.programs.get(name))).cloned().collect()
    }

    /// Whether the wave that is being cut leaves nothing to tell triggers, but of values that cannot be computed.
    pub(in crate::space) fn followed_are_current(&self) -> bool {
        let is_told = |ix: CellIx| {
            let cell = &self.cache[ix];
            let is_sent = !cell.ledger.value_changed;
            cell.is_index()
                || cell.node.as_ref().map_or(is_sent, |node| match node.stuck {
                    true => cell.ledger.stored == StoredNode::Stuck,
                    false => {
                        node.status == Status::Clean && is_sent && cell.ledger.stored < StoredNode::Stale
                    }
                })
        };
        self.followers.prefixes.keys().all(|prefix| {
            let span = Span::of(&IdRange::under(prefix.clone()));
            let members = self.graph.members.range::<str, _>(span.bounds()).map(|(_, ix)| *ix);
            let removed =
                self.graph.removed.range::<str, _>(span.bounds()).filter_map(|id| self.cache.find(id));
            members.chain(removed).all(is_told)
        })
    }

    pub(in crate::space) fn is_followed(&self, ix: CellIx) -> bool {
        self.followers.follow(&self.cache[ix].id) && !self.cache[ix].is_index()
    }

    pub(in crate::space) fn bear_on_followed(&self, writes: &[Write]) -> bool {
        let readers = downstream(&self.cache, writes.iter().map(|write| &write.id), |_| {});
        readers.iter().any(|ix| self.followers.follow(&self.cache[*ix].id))
    }

    /// The node is clean or stuck. If it was the last followed one, a wave must say so.
    pub(super) fn on_node_at_rest(&mut self, ix: CellIx) {
        if !self.waves.said_followed_are_current && self.followers.follow(&self.cache[ix].id) {
            self.list_unsent(ix);
        }
    }

    /// Its inputs changed between its evaluation and the cut. Only a dirty node counts as stale.
    pub(in crate::space) fn on_value_withheld(&mut self, ix: CellIx) {
        // A mark would start a stuck node again, and no wave would ever find it at rest.
        if self.node(ix).stuck && self.status_of(ix) == Status::Dirty {
            return;
        }
        self.mark(ix, Status::Dirty, None);
        let is_followed = self.followers.follow(&self.cache[ix].id);
        let node = self.node(ix);
        node.missed_waves = node.missed_waves.saturating_add(is_followed.into());
    }
}
