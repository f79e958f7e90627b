//! Holds each derived value that is stored against the state that it is of, and works out what its triggers are owed.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::event::Event;
use tidewell_model::wave::{DerivedValue, is_under};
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
}

impl Change {
    pub fn of(event: &Event) -> Self {
        #[derive(Deserialize)]
        struct Payload {
            id: DocId,
            before: Option<Box<RawValue>>,
            after: Option<Box<RawValue>>,
        }
        let Payload { id, before, after } = serde_json::from_slice(event.payload.as_bytes()).unwrap();
        let [before, after] =
            [before, after].map(|value| value.map(|it| number(&Json::from_compact(it.get().to_owned()))));
        Self { program: event.program.clone(), prefix: event.stream.clone(), id, before, after }
    }
}

struct Committed {
    skips_triggers: bool,
    followers: Vec<Name>,
    /// `None` if there are too many to work out.
    values: Option<BTreeMap<DocId, DerivedValue>>,
}

#[derive(Default)]
pub struct Told {
    states: BTreeMap<Seq, Committed>,
    /// Each with whether it must be told, or only may.
    owed: Vec<(Change, bool)>,
}

fn shown(value: Option<&DerivedValue>) -> Option<u64> {
    value?.as_ref().ok().map(number)
}

impl Told {
    pub fn on_commit(&mut self, seq: Seq, state: &mut State, skips_triggers: bool) {
        let values = state.is_small().then(|| state.all_derived());
        let followers = state.triggers().map(|(program, _)| program.clone()).collect();
        self.states.insert(seq, Committed { skips_triggers, followers, values });
    }

    /// A wave has replaced a value with that of the state at `at`.
    pub fn on_stored(
        &mut self,
        id: &DocId,
        (old, new): (Option<&DerivedValue>, Option<&DerivedValue>),
        at: Seq,
        state: &State,
        loads_may_fail: bool,
        place: &str,
    ) {
        // Newest first, each with whether its commit skipped triggers.
        let past = || {
            self.states
                .range(..=at)
                .rev()
                .map_while(|(_, it)| Some((it.values.as_ref()?.get(id), it.skips_triggers)))
        };
        let is_right = past().next().is_none_or(|(value, _)| value == new);
        assert!(is_right, "{place}: {id} is stored as {new:?}, which it was not at {at}");
        let (before, after) = (shown(old), shown(new));
        let followers = Vec::from_iter(state.triggers().filter(|(_, prefix)| is_under(id, prefix)));
        if before == after || followers.is_empty() {
            return;
        }
        let steps = past().zip(past().skip(1).map(|(value, _)| value).chain([None]));
        let steps = steps.take_while(|((value, _), _)| shown(*value) != before);
        let causes = Vec::from_iter(steps.filter(|((value, _), earlier)| shown(*value) != shown(*earlier)));
        let [fires, skips] = [false, true].map(|kind| causes.iter().any(|((_, skips), _)| *skips == kind));
        // A value that cannot be computed holds nobody back, and in doubt it fires.
        let is_free = loads_may_fail && skips;
        assert!(
            is_free || !(fires && skips),
            "{place}: one change of {id} is of writes with and without triggers"
        );
        for (program, prefix) in followers.into_iter().filter(|_| is_free || !skips) {
            let is_own = id.derived_parts().is_some_and(|(owner, _)| owner == program.as_str());
            let since_deploy =
                self.states.range(..=at).rev().take_while(|(_, it)| it.followers.contains(program));
            let deployed_as = since_deploy.map_while(|(_, it)| it.values.as_ref()?.get(id)).last();
            let is_initial = is_own && old.is_none() && deployed_as == new;
            let change =
                Change { program: program.clone(), prefix: prefix.clone(), id: id.clone(), before, after };
            self.owed.push((change, (fires || !is_free) && !is_initial));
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
            for (change, must) in owed {
                let matched =
                    counts.iter().filter(|count| told.get(**count) == Some(&change)).map(|count| count + 1);
                counts = matched.chain(counts.iter().copied().filter(|_| !must)).collect();
                assert!(!counts.is_empty(), "{place}: {change:?} was not told in its turn");
            }
            let extra = counts.last().and_then(|count| told.get(*count));
            assert!(extra.is_none(), "{place}: {extra:?} was told for nothing");
        }
    }
}
