//! How a project's deploy says which of its values are the project's: by a word for each setting in the annotation.
//!
//! That is the hash of the project's value, or `own` where the space keeps another. The store goes by a program's
//! [layers](crate::layers), and writes the marks from those. It leaves any other annotation alone.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CodeHash, Json};

const OWN: &str = "own";
/// The project has never set it.
const UNSET: &str = "-";
const HASH_DIGITS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Field {
    Config,
    AcceptFrom,
    Can,
    Limits,
}

impl Field {
    pub const ALL: [Self; 4] = [Self::Config, Self::AcceptFrom, Self::Can, Self::Limits];

    pub fn is_bound(self) -> bool {
        matches!(self, Self::Can | Self::Limits)
    }

    /// As users write it.
    pub fn name(self) -> &'static str {
        ["config", "acceptFrom", "can", "limits"][self as usize]
    }
}

#[derive(Clone, Debug)]
pub struct Marks([String; 4]);

fn hash(value: &Json) -> String {
    format!("{:.HASH_DIGITS$}", CodeHash::of(&value.to_string()).to_string())
}

/// For a program that no project has deployed: all that it has been given is its own.
impl Default for Marks {
    fn default() -> Self {
        let [config, senders] = ["{}", "[]"].map(|empty| hash(&Json::from_compact(empty)));
        Self([config, senders, UNSET.into(), UNSET.into()])
    }
}

impl Marks {
    pub fn parse(annotation: &str) -> Option<Self> {
        let words = match annotation.split(' ').collect::<Vec<_>>()[..] {
            [config, senders] => [config, senders, UNSET, UNSET],
            [config, senders, can, limits] => [config, senders, can, limits],
            _ => return None,
        };
        let is_hash = |word: &str| word.len() == HASH_DIGITS && word.bytes().all(|it| it.is_ascii_hexdigit());
        let is_mark = |word: &&str| [OWN, UNSET].contains(word) || is_hash(word);
        words.iter().all(is_mark).then(|| Self(words.map(String::from)))
    }

    pub fn names(&self, field: Field, value: &Json) -> bool {
        self.0[field as usize] == hash(value)
    }

    /// Where only marks tell: whether the space's present value stays, although the project has `new`. The lack of a bound
    /// never does.
    pub fn keeps(&self, field: Field, now: Option<&Json>, new: Option<&Json>) -> bool {
        let mark = &self.0[field as usize];
        now.is_some_and(|now| mark == OWN || !(*mark == hash(now) || new == Some(now)))
    }

    pub fn set_own(&mut self, field: Field) {
        self.0[field as usize] = OWN.into();
    }

    /// Marks the setting as the project's, unless that leaves it out.
    pub fn follow(&mut self, field: Field, projects: Option<&Json>) {
        projects.inspect(|value| self.0[field as usize] = hash(value));
    }
}

impl fmt::Display for Marks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = if self.0[2..] == [UNSET; 2] { 2 } else { 4 };
        f.write_str(&self.0[..words].join(" "))
    }
}
