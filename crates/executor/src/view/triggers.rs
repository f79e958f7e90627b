//! Which derived values the space's programs follow with `onChange`.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::program::Program;
use tidewell_model::triggers::Audience;
use tidewell_model::{Name, Text};

use super::View;
use crate::cache::CellIx;

#[derive(Default)]
pub struct Triggers {
    /// How many triggers each prefix of derived values has, and those of them that can make a value too large.
    prefixes: BTreeMap<Text, (usize, Audience)>,
}

/// Says for how long writers give way to a job that keeps losing: see `scheduler/resting` and `contention/confined`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WantedBy {
    Nobody,
    /// Only a derived value or an index is so.
    ConfinedOnly,
    Anybody,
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

impl Triggers {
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
    pub fn pacing_prefixes(&self) -> impl Iterator<Item = &Text> {
        self.prefixes.iter().filter(|(_, (_, free))| free.triggers > 0).map(|(prefix, _)| prefix)
    }

    /// The others.
    pub fn confined_prefixes(&self) -> impl Iterator<Item = &Text> {
        self.prefixes.iter().filter(|(_, (_, free))| free.triggers == 0).map(|(prefix, _)| prefix)
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &Text> {
        self.prefixes.keys()
    }

    pub fn replace(&mut self, name: &Name, old: Option<&Program>, new: Option<&Program>) {
        for prefix in prefixes_of(new) {
            let (count, weighed) = self.prefixes.entry(prefix.clone()).or_default();
            *count += 1;
            if weighs(new) {
                *weighed = [*weighed, Audience::one(prefix, name)].into_iter().sum();
            }
        }
        for prefix in prefixes_of(old) {
            let (count, weighed) = self.prefixes.get_mut(prefix).expect("it was counted with its program");
            *count -= 1;
            if weighs(old) {
                weighed.triggers -= 1;
                weighed.name_bytes -= Audience::one(prefix, name).name_bytes;
            }
            if *count == 0 {
                self.prefixes.remove(prefix);
            }
        }
    }
}

impl View {
    pub fn is_followed(&self, ix: CellIx) -> bool {
        self.triggers.follow(&self.cache[ix].id) && !self.cache[ix].is_index()
    }

    /// The prefixes of derived values to which the deploy of these programs would add a trigger.
    pub fn newly_followed(&self, programs: &[(Name, Option<Program>)]) -> BTreeSet<Text> {
        let added = programs.iter().flat_map(|(name, new)| {
            let old = BTreeSet::from_iter(prefixes_of(self.program(name)));
            prefixes_of(new.as_ref()).filter(move |prefix| !old.contains(prefix))
        });
        added.cloned().collect()
    }

    /// Those that the deploy would give more weight, as it ends their programs' confinement.
    pub fn newly_weighed(&self, programs: &[(Name, Option<Program>)]) -> BTreeSet<Text> {
        let freed = programs.iter().filter(|(name, new)| {
            weighs(new.as_ref()) && self.program(name).is_some_and(|old| !weighs(Some(old)))
        });
        freed.flat_map(|(_, new)| prefixes_of(new.as_ref())).cloned().collect()
    }

    /// The prefixes of derived values that these programs follow.
    pub fn followed_by(&self, names: &BTreeSet<Name>) -> BTreeSet<Text> {
        names.iter().flat_map(|name| prefixes_of(self.program(name))).cloned().collect()
    }

    pub fn wanted_as(&self, program: &Name) -> WantedBy {
        if self.is_confined(program) { WantedBy::ConfinedOnly } else { WantedBy::Anybody }
    }

    /// Apart from those who wait for it.
    pub fn who_wants(&self, node: CellIx) -> WantedBy {
        match self.cache[node].is_index() {
            true => self.wanted_as(&self.names_of(node).0),
            false => self.triggers().who_wants(&self.cache[node].id),
        }
    }
}
