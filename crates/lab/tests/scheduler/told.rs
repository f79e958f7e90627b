//! Holds each derived value that is stored against the state that it is of, and works out what its triggers are owed.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::wave::{DerivedUpdate, DerivedValue, GraphNode, is_under};
use tidewell_model::{DocId, Json, Name, Seq, Text};

use crate::language::number;
use crate::reference::State;

/// One `onChange` event. An error is absence.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub program: Name,
    pub prefix: Text,
    pub id: DocId,
    pub before: Option<u64>,
    pub after: Option<u64>,
    /// It was listed as a failure, and not queued.
    pub is_gap: bool,
    /// In what is owed, whether it must say so.
    pub merged: bool,
}

impl Change {
    pub fn of(program: &Name, prefix: &Text, payload: &Json, is_gap: bool) -> Self {
        #[derive(Deserialize)]
        struct Payload {
            id: DocId,
            before: Option<Box<RawValue>>,
            after: Option<Box<RawValue>>,
            #[serde(default)]
            merged: bool,
        }
        let Payload { id, before, after, merged } = serde_json::from_slice(payload.as_bytes()).unwrap();
        let [before, after] =
            [before, after].map(|value| value.map(|it| number(&Json::from_compact(it.get().to_owned()))));
        Self { program: program.clone(), prefix: prefix.clone(), id, before, after, is_gap, merged }
    }

    /// It may say `merged` without need.
    fn settles(&self, owed: &Self) -> bool {
        *self == Self { merged: owed.merged || self.merged, ..owed.clone() }
    }
}

#[derive(Default)]
struct Committed {
    skips_triggers: bool,
    /// It has stopped a confined program, and may have waited in vain for values to catch up with an import.
    is_forced: bool,
    triggers: Vec<(Name, Text)>,
    deriving: BTreeSet<Name>,
    /// `None` if there are too many to work out.
    values: Option<BTreeMap<DocId, DerivedValue>>,
    /// For a wave, what each value was before each of its runs.
    before_runs: BeforeRuns,
}

#[derive(Default)]
pub struct Told {
    states: BTreeMap<Seq, Committed>,
    /// For the wave that is being replayed.
    before_runs: BeforeRuns,
    /// The first wave that has found a value stuck since it was last computed.
    stuck: BTreeMap<DocId, Seq>,
    /// For each stored change, what may come of it. `None` is silence.
    owed: Vec<(Change, Vec<Option<Change>>)>,
}

fn shown(value: Option<&DerivedValue>) -> Option<u64> {
    value?.as_ref().ok().map(number)
}

type BeforeRuns = BTreeMap<DocId, Vec<Option<u64>>>;

/// Whether one of the runs has taken a value from `before` to `after`, and the later ones have left it so.
fn is_one_step(before_runs: &[Option<u64>], before: Option<u64>, after: Option<u64>) -> bool {
    before_runs.iter().rev().find(|it| **it != after).is_none_or(|it| *it == before)
}

impl Told {
    pub fn after_wave(&mut self) {
        self.before_runs.clear();
    }

    pub fn before_run(&mut self, state: &mut State) {
        if state.is_small() && state.triggers().any(|(_, prefix)| prefix.starts_with('@')) {
            for (id, value) in state.all_derived() {
                self.before_runs.entry(id).or_default().push(shown(Some(&value)));
            }
        }
    }

    pub fn on_commit(&mut self, seq: Seq, state: &mut State, skips_triggers: bool) {
        self.states.entry(0).or_default();
        let values = state.is_small().then(|| state.all_derived());
        let triggers = state.triggers().map(|(program, prefix)| (program.clone(), prefix.clone())).collect();
        let deriving = state.deriving().cloned().collect();
        self.states.insert(
            seq,
            Committed {
                skips_triggers,
                is_forced: false,
                triggers,
                deriving,
                values,
                before_runs: std::mem::take(&mut self.before_runs),
            },
        );
    }

    pub fn on_forced_stop(&mut self, seq: Seq) {
        let is_forced = self.has_skipped();
        self.states.entry(seq).and_modify(|it| it.is_forced = is_forced);
    }

    pub fn on_update(&mut self, update: &DerivedUpdate, seq: Seq) {
        match update {
            DerivedUpdate::Stuck { id } => _ = self.stuck.entry(id.clone()).or_insert(seq),
            DerivedUpdate::Set { id, node: Some(GraphNode { stale: false, .. }), .. }
            | DerivedUpdate::Mark { id, stale: false }
            | DerivedUpdate::Remove { id } => _ = self.stuck.remove(id),
            _ => {}
        }
    }

    /// How often a commit has changed a value.
    pub fn steps(&self) -> usize {
        let states = self.states.values().filter_map(|it| it.values.as_ref());
        let steps = states.clone().zip(states.skip(1)).flat_map(|(old, new)| {
            let ids = BTreeSet::from_iter(old.keys().chain(new.keys()));
            ids.into_iter().filter(|id| shown(old.get(*id)) != shown(new.get(*id)))
        });
        steps.count()
    }

    fn has_skipped(&self) -> bool {
        self.states.values().any(|it| it.skips_triggers)
    }

    /// Whether the value was stuck between commits of two kinds, or just after a deploy that added triggers. Or else
    /// whether it was behind a forced stop.
    fn may_have_a_gap(&self, id: &DocId) -> bool {
        if self.states.values().next_back().is_some_and(|last| last.is_forced) {
            return true;
        }
        let Some(stuck_at) = self.stuck.get(id).filter(|_| self.has_skipped()) else { return false };
        Vec::from_iter(&self.states).windows(3).any(|three| {
            let [(_, first), (_, second), (seq, third)] = three else { unreachable!() };
            let adds_triggers = second.triggers.iter().any(|it| !first.triggers.contains(it));
            *seq > stuck_at
                && (second.skips_triggers != third.skips_triggers || adds_triggers || second.is_forced)
        })
    }

    /// Whether the last commit is a deploy after an import that first follows the value, and whose code derives or derived.
    fn may_mix_with_its_deploy(&self, id: &DocId) -> bool {
        let mut past = self.states.values().rev();
        let (Some(last), Some(earlier)) = (past.next(), past.next()) else { return false };
        let follows = |(_, prefix): &&(Name, Text)| is_under(id, prefix);
        let derives = |program| [last, earlier].iter().any(|it| it.deriving.contains(program));
        self.has_skipped()
            && !earlier.triggers.iter().any(|it| follows(&it))
            && last.triggers.iter().filter(follows).any(|(program, _)| derives(program))
    }

    /// A wave has replaced a value with that of the state at `at`.
    pub fn on_stored(
        &mut self,
        id: &DocId,
        (old, new): (Option<&DerivedValue>, Option<&DerivedValue>),
        at: Seq,
        state: &State,
        place: &str,
    ) {
        // Newest first, each with its commit.
        let past =
            || self.states.range(..=at).rev().map_while(|(_, it)| Some((it.values.as_ref()?.get(id), it)));
        let is_right = past().next().is_none_or(|(value, _)| value == new);
        assert!(is_right, "{place}: {id} is stored as {new:?}, which it was not at {at}");
        let (before, after) = (shown(old), shown(new));
        let followers = Vec::from_iter(state.triggers().filter(|(_, prefix)| is_under(id, prefix)));
        if before == after || followers.is_empty() {
            return;
        }
        let steps = past().zip(past().skip(1).map(|(value, _)| value).chain([None]));
        let steps = steps.take_while(|((value, _), _)| shown(*value) != before).enumerate();
        let causes = steps.filter(|(_, ((value, _), earlier))| shown(*value) != shown(*earlier));
        let causes = Vec::from_iter(causes.map(|(age, ((_, it), _))| (age, it.skips_triggers)));
        let commits = self.states.range(..=at).rev().take(causes.last().map_or(0, |(age, _)| age + 1));
        let mut by_runs = commits.filter_map(|(_, it)| it.before_runs.get(id));
        let merged = causes.len() > 1 || by_runs.any(|values| !is_one_step(values, before, after));
        // After an import, a value's first trigger need not hear of what came before its deploy.
        let is_followed = |it: &Committed| {
            !self.has_skipped() || it.triggers.iter().any(|(_, prefix)| is_under(id, prefix))
        };
        let is_owed = |age: usize| past().take(age + 1).all(|(_, it)| is_followed(it));
        let fires = causes.is_empty() || causes.iter().any(|(age, skips)| !skips && is_owed(*age));
        let skips = causes.iter().any(|(_, skips)| *skips);
        let may_have_a_gap = self.may_have_a_gap(id) || self.may_mix_with_its_deploy(id);
        assert!(
            may_have_a_gap || !(fires && skips),
            "{place}: one change of {id} is of writes with and without triggers"
        );
        for (program, prefix) in followers {
            let is_own = id.derived_parts().is_some_and(|(owner, _)| owner == program.as_str());
            let since_deploy = self
                .states
                .range(..=at)
                .rev()
                .take_while(|(_, it)| it.triggers.iter().any(|(name, _)| name == program));
            // A wave that has not seen the trigger's deploy may store the first value.
            let predates_trigger = since_deploy.clone().next().is_none();
            let deployed_as = since_deploy.map_while(|(_, it)| it.values.as_ref()?.get(id)).last();
            let is_initial = is_own && old.is_none() && (deployed_as == new || predates_trigger);
            let change = |is_gap| Change {
                program: program.clone(),
                prefix: prefix.clone(),
                id: id.clone(),
                before,
                after,
                is_gap,
                merged,
            };
            let fates = [
                (!skips, Some(change(false))),
                (may_have_a_gap, Some(change(true))),
                (!fires || is_initial, None),
            ];
            self.owed.push((
                change(false),
                fates.into_iter().filter_map(|(may, fate)| may.then_some(fate)).collect(),
            ));
        }
    }

    pub fn check(&self, told: Vec<Change>, place: &str) {
        let key = |change: &Change| (change.program.clone(), change.prefix.clone(), change.id.clone());
        let mut lines = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        told.iter().for_each(|change| lines.entry(key(change)).or_default().0.push(change));
        self.owed.iter().for_each(|owed| lines.entry(key(&owed.0)).or_default().1.push(owed));
        for (told, owed) in lines.into_values() {
            // How many of the told changes those that are owed so far can account for.
            let mut counts = BTreeSet::from([0]);
            for (change, fates) in owed {
                let after = |count: usize, fate: &Option<Change>| match fate {
                    Some(fate) => told.get(count).is_some_and(|it| it.settles(fate)).then_some(count + 1),
                    None => Some(count),
                };
                counts = counts
                    .iter()
                    .flat_map(|count| fates.iter().filter_map(|fate| after(*count, fate)))
                    .collect();
                assert!(!counts.is_empty(), "{place}: {change:?} was not told in its turn");
            }
            let extra = counts.last().and_then(|count| told.get(*count));
            assert!(extra.is_none(), "{place}: {extra:?} was told for nothing");
        }
    }
}
