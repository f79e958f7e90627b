//! What an operator has set for the whole cluster. It is one small value in the map, so every node has it without asking.
//!
//! A shard logs it before it acts on it, so no change of leader takes a shard back to earlier settings.
//! See `journal/settings.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::release::Rollout;
use crate::{ApiError, ErrorCode, Text, wire};

/// Of all names and values together. Each change sends them all to every node.
pub const SETTINGS_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    Releases,
    Feeds,
    Issuers,
    /// See [`crate::used_keys`].
    Answers,
    /// From version 7.
    Lineages,
}

/// What a topic has under each name. Its layout is stored, so its crate pins it.
pub trait Setting: Serialize + DeserializeOwned {
    const TOPIC: Topic;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    /// The revision that gave it this value, or 0 until the control group has stored it.
    since: u64,
    value: Bytes,
}

/// From version 6.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Rises with each change, and is 0 before the first. A cluster that is restored from a backup counts anew.
    pub revision: u64,
    entries: BTreeMap<(Topic, Text), Entry>,
}

fn decode<T: Setting>(entry: &Entry) -> T {
    wire::whole(&entry.value).expect("a setting has the layout of its topic")
}

impl Settings {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// It decodes the value, so a busy reader keeps that for as long as the revision stays.
    pub fn get<T: Setting>(&self, name: &str) -> Option<T> {
        self.entries.get(&(T::TOPIC, name.into())).map(decode)
    }

    /// In the order of their names.
    pub fn all<T: Setting>(&self) -> impl Iterator<Item = (Text, T)> {
        let of_topic = self.entries.iter().filter(|((topic, _), _)| *topic == T::TOPIC);
        of_topic.map(|((_, name), entry)| (name.clone(), decode(entry)))
    }

    /// The same revision, without the other topics.
    pub fn only(&self, topic: Topic) -> Self {
        let of_topic = self.entries.iter().filter(|((own, _), _)| *own == topic);
        Self {
            revision: self.revision,
            entries: of_topic.map(|(key, it)| (key.clone(), it.clone())).collect(),
        }
    }

    /// The revision that last changed a value.
    pub fn since<T: Setting>(&self, name: &str) -> Option<u64> {
        self.entries.get(&(T::TOPIC, name.into())).map(|entry| entry.since)
    }

    /// In a copy that is to be proposed. `None` removes the value.
    pub fn set<T: Setting>(&mut self, name: &str, value: Option<&T>) {
        let value = value.map(|it| postcard::to_stdvec(it).expect("settings encode into memory").into());
        self.set_encoded((T::TOPIC, name.into()), value);
    }

    fn set_encoded(&mut self, key: (Topic, Text), value: Option<Bytes>) {
        match value {
            Some(value) if self.entries.get(&key).is_some_and(|old| old.value == value) => {}
            Some(value) => drop(self.entries.insert(key, Entry { since: 0, value })),
            None => drop(self.entries.remove(&key)),
        }
    }

    /// Takes all values of another cluster's, in a copy that is to be proposed.
    pub fn take_all_from(&mut self, other: &Self) {
        for (key, Entry { value, .. }) in &other.entries {
            self.set_encoded(key.clone(), Some(value.clone()));
        }
    }

    /// Whether these have every value by which `proposal` differs from `base`.
    pub fn include_changes(&self, base: &Self, proposal: &Self) -> bool {
        base.entries.keys().chain(proposal.entries.keys()).all(|key| {
            let [own, old, new] = [self, base, proposal].map(|it| it.entries.get(key).map(|it| &it.value));
            old == new || own == new
        })
    }

    /// Only what the operator has set counts, so that neither a key nor a change of the secret can make them too large.
    pub fn check_size(&self) -> Result<(), ApiError> {
        let counted = self.entries.iter().filter(|((topic, _), _)| *topic != Topic::Answers);
        let bytes = counted.map(|((_, name), entry)| name.len() + entry.value.len()).sum::<usize>()
            - self.all::<Rollout>().map(|(_, it)| it.bytes_of_second_copies()).sum::<usize>();
        if bytes <= SETTINGS_BYTES {
            return Ok(());
        }
        let message = format!(
            "the cluster's releases in force, feeds and issuers would take {bytes} bytes; the limit is {SETTINGS_BYTES}"
        );
        Err(ApiError::new(ErrorCode::LimitExceeded, message))
    }

    /// As the control group stores a proposal.
    pub fn at_revision(mut self, revision: u64) -> Self {
        self.entries.values_mut().filter(|it| it.since == 0).for_each(|it| it.since = revision);
        Self { revision, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Example(u8);

    impl Setting for Example {
        const TOPIC: Topic = Topic::Feeds;
    }

    fn with(base: &Settings, name: &str, value: Option<u8>) -> Settings {
        let mut settings = base.clone();
        settings.set(name, value.map(Example).as_ref());
        settings
    }

    #[test]
    fn a_value_keeps_the_revision_that_last_changed_it() {
        let first = with(&Settings::default(), "a", Some(1)).at_revision(7);
        let second = with(&with(&first, "a", Some(1)), "b", Some(2)).at_revision(9);
        assert_eq!(["a", "b", "c"].map(|name| second.since::<Example>(name)), [Some(7), Some(9), None]);
        assert_eq!(Vec::from_iter(second.all()), [("a".into(), Example(1)), ("b".into(), Example(2))]);
    }

    #[test]
    fn a_proposal_is_recognised_among_later_changes_of_other_values() {
        let base = with(&Settings::default(), "a", Some(1));
        let proposal = with(&with(&base, "a", None), "b", Some(2));
        assert!(with(&proposal, "c", Some(3)).include_changes(&base, &proposal));
        assert!(!with(&base, "b", Some(2)).include_changes(&base, &proposal));
    }
}
