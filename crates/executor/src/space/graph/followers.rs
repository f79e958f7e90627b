//! The derived values that triggers follow, which must get into a wave though no one reads them.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::program::Program;
use tidewell_model::triggers::Audience;
use tidewell_model::wave::{IdRange, Write};
use tidewell_model::{DocId, Millis, Name, Text};

use super::downstream;
use crate::cache::span::Span;
use crate::cache::{CellIx, Status, StoredNode};
use crate::space::scheduler::job::WantedBy;
use crate::space::{Graph, Space, SpaceView};

/// As long as an outage is waited for.
const PATIENCE: Millis = 12_000;

#[derive(Default)]
pub struct Followers {
    /// How many triggers each prefix of derived values has, and those of them that can make a value too large.
    prefixes: BTreeMap<Text, (usize, Audience)>,
    /// A value that writes have kept out of earlier waves is current, so handlers wait for the cut.
    pub has_a_value_to_catch: bool,
    /// The store may hold clients' commits back until a wave has the values that pace them current.
    pub are_awaited: bool,
    /// While the store may hold all writes for the followed values: when to go on without those whose loads are slow.
    pub patience_ends_at: Option<Millis>,
}

fn prefixes_of(program: Option<&Program>) -> impl Iterator<Item = &Text> {
    program
        .into_iter()
        .flat_map(|program| &program.manifest.triggers)
        .filter(|prefix| prefix.starts_with('@'))
}

/// A confined program misses the events that do not fit, so its triggers make no value too large.
fn weighs(program: Option<&Program>) -> bool {
    program.is_some_and(|program| program.bounds.can.is_none())
}

impl Followers {
    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    fn matching(&self, id: &str) -> impl Iterator<Item = Audience> {
        let longest = if self.is_empty() { 0 } else { id.len() };
        (1..=longest).filter_map(|length| self.prefixes.get(&id[..length])).map(|(_, weighed)| *weighed)
    }

    /// The triggers that can make the value too large.
    pub fn audience(&self, id: &str) -> Audience {
        self.matching(id).sum()
    }

    pub fn follow(&self, id: &str) -> bool {
        self.matching(id).next().is_some()
    }

    pub fn who_wants(&self, id: &str) -> WantedBy {
        let by = |free: Audience| if free.triggers > 0 { WantedBy::Anybody } else { WantedBy::ConfinedOnly };
        self.matching(id).map(by).max().unwrap_or(WantedBy::Nobody)
    }

    /// Those that programs follow which are not confined.
    fn pacing_prefixes(&self) -> impl Iterator<Item = &Text> {
        self.prefixes.iter().filter(|(_, (_, free))| free.triggers > 0).map(|(prefix, _)| prefix)
    }

    pub fn may_hold_commits_for(&self, id: &DocId) -> bool {
        self.are_awaited && !id.is_index() && self.audience(id).triggers > 0
    }
}

impl Graph {
    pub fn replace_triggers(&mut self, name: &Name, old: Option<&Program>, new: Option<&Program>) {
        for prefix in prefixes_of(new) {
            let (count, weighed) = self.followers.prefixes.entry(prefix.clone()).or_default();
            *count += 1;
            if weighs(new) {
                *weighed = [*weighed, Audience::one(prefix, name)].into_iter().sum();
            }
        }
        for prefix in prefixes_of(old) {
            let (count, weighed) =
                self.followers.prefixes.get_mut(prefix).expect("it was counted with its program");
            *count -= 1;
            if weighs(old) {
                weighed.triggers -= 1;
                weighed.name_bytes -= Audience::one(prefix, name).name_bytes;
            }
            if *count == 0 {
                self.followers.prefixes.remove(prefix);
            }
        }
    }

    /// Whether the wave that is being cut leaves nothing to tell triggers, but of values that cannot be computed.
    pub fn followed_are_current(&self, view: &SpaceView) -> bool {
        let is_told = |ix: CellIx| {
            let cell = &view.cache[ix];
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
            let members = self.members.range::<str, _>(span.bounds()).map(|(_, ix)| *ix);
            let removed = self.removed.range::<str, _>(span.bounds()).filter_map(|id| view.cache.find(id));
            members.chain(removed).all(is_told)
        })
    }

    /// For a client's commit that fires triggers, before it marks anything.
    pub fn begin_pacing(&mut self) {
        let is_paced = self.followers.pacing_prefixes().next().is_some();
        self.followers.are_awaited = is_paced;
    }

    pub fn end_pacing(&mut self) {
        self.followers.are_awaited = false;
    }

    /// Whether commits may be held back for values that have all been computed.
    pub fn commits_await_only_a_wave(&self, view: &SpaceView) -> bool {
        let is_at_rest = |ix: &CellIx| {
            view.cache[*ix].node.as_ref().is_none_or(|it| it.stuck || it.status == Status::Clean)
        };
        self.followers.are_awaited
            && (self.dirty_count == 0
                || self.followers.pacing_prefixes().all(|prefix| {
                    let span = Span::of(&IdRange::under(prefix.clone()));
                    self.members
                        .range::<str, _>(span.bounds())
                        .all(|(id, ix)| id.is_index() || is_at_rest(ix))
                }))
    }

    /// The store may now hold writes until the followed values are current.
    pub fn begin_patience(&mut self, now: Millis) {
        self.set_patience((!self.followers.is_empty()).then_some(now + PATIENCE));
    }

    pub fn set_patience(&mut self, ends_at: Option<Millis>) {
        self.followers.patience_ends_at = ends_at;
    }

    pub fn is_followed(&self, view: &SpaceView, ix: CellIx) -> bool {
        self.followers.follow(&view.cache[ix].id) && !view.cache[ix].is_index()
    }

    pub fn bear_on_followed(&self, view: &SpaceView, writes: &[Write]) -> bool {
        let readers = downstream(&view.cache, writes.iter().map(|write| &write.id), |_| {});
        readers.iter().any(|ix| self.followers.follow(&view.cache[*ix].id))
    }

    /// Its inputs changed between its evaluation and the cut. Only a dirty node counts as stale.
    pub(super) fn on_value_withheld(&mut self, view: &mut SpaceView, ix: CellIx) {
        // A mark would start a stuck node again, and no wave would ever find it at rest.
        if view.node(ix).stuck && view.status_of(ix) == Status::Dirty {
            return;
        }
        self.mark(view, ix, Status::Dirty, None);
        let is_followed = self.followers.follow(&view.cache[ix].id);
        let node = view.node(ix);
        node.missed_waves = node.missed_waves.saturating_add(is_followed.into());
    }
}

impl Space {
    /// The prefixes of derived values to which the deploy of these programs would add a trigger.
    pub(in crate::space) fn newly_followed(&self, programs: &[(Name, Option<Program>)]) -> BTreeSet<Text> {
        let added = programs.iter().flat_map(|(name, new)| {
            let old = BTreeSet::from_iter(prefixes_of(self.view.programs().get(name)));
            prefixes_of(new.as_ref()).filter(move |prefix| !old.contains(prefix))
        });
        added.cloned().collect()
    }

    /// Those that the deploy would give more weight, as it ends their programs' confinement.
    pub(in crate::space) fn newly_weighed(&self, programs: &[(Name, Option<Program>)]) -> BTreeSet<Text> {
        let freed = programs.iter().filter(|(name, new)| {
            weighs(new.as_ref()) && self.view.programs().get(name).is_some_and(|old| !weighs(Some(old)))
        });
        freed.flat_map(|(_, new)| prefixes_of(new.as_ref())).cloned().collect()
    }

    /// The prefixes of derived values that these programs follow.
    pub(in crate::space) fn followed_by(&self, names: &BTreeSet<Name>) -> BTreeSet<Text> {
        names.iter().flat_map(|name| prefixes_of(self.view.programs().get(name))).cloned().collect()
    }

    /// The node is clean or stuck. If it was the last followed one, a wave must say so.
    pub(super) fn on_node_at_rest(&mut self, ix: CellIx) {
        if !self.committer.waves().said_followed_are_current
            && self.graph.followers.follow(&self.view.cache[ix].id)
        {
            self.graph.list_unsent(&mut self.view, ix);
        }
    }
}
