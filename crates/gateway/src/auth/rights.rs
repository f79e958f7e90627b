//! Rights within a space, and their written form: `read:inbox/7/,post`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewell_model::ids::excerpt;
use tidewell_model::{Name, Text};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// Its prefix is of ids.
    Read,
    /// Its prefix is of ids.
    Write,
    /// Its prefix is of `program/stream`.
    Post,
    /// Its prefix is of `program/query`.
    Query,
    Deploy,
    /// `deploy:PREFIX`, whose prefix is of programs. It is a right apart, so that it passes no check for `Deploy`.
    Redeploy,
    Operate,
    /// Not within a space. In place of a prefix it has the whole name of a change feed.
    ChangeFeed,
}

impl Right {
    const ALL: [Self; 7] =
        [Self::Read, Self::Write, Self::Post, Self::Query, Self::Deploy, Self::Operate, Self::ChangeFeed];

    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Post => "post",
            Self::Query => "query",
            Self::Deploy | Self::Redeploy => "deploy",
            Self::Operate => "operate",
            Self::ChangeFeed => "feed",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Grant {
    right: Right,
    /// Empty for everything.
    prefix: Text,
}

impl FromStr for Grant {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, prefix) = text.split_once(':').map_or((text, None), |(name, rest)| (name, Some(rest)));
        let Some(right) = Right::ALL.into_iter().find(|right| right.name() == name.trim()) else {
            let name = excerpt(name);
            return Err(format!(
                "{name:?} is not a right: use read, write, post, query, deploy, operate or feed"
            ));
        };
        match (right, prefix) {
            (Right::Operate, Some(_)) => Err(format!("{} takes no prefix", right.name())),
            (Right::ChangeFeed, name) if name.is_none_or(|name| Name::new(name).is_err()) => {
                Err(format!("{:?} names no feed: write it as in feed:warehouse", excerpt(text)))
            }
            // An empty variable in a signer's template must not grant the whole space.
            (_, Some("")) => Err(format!("{text:?} has an empty prefix: leave out the ':' to allow all")),
            (Right::Deploy, Some(prefix)) => Ok(Self { right: Right::Redeploy, prefix: prefix.into() }),
            _ => Ok(Self { right, prefix: prefix.unwrap_or_default().into() }),
        }
    }
}

impl fmt::Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let colon = if self.prefix.is_empty() { "" } else { ":" };
        write!(f, "{}{colon}{}", self.right.name(), self.prefix)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rights(Vec<Grant>);

impl Rights {
    /// Whether the right is held for anything at all.
    pub(crate) fn has_any(&self, right: Right) -> bool {
        self.0.iter().any(|grant| grant.right == right)
    }

    /// Whether the right is held for `subject`, and so for everything that starts with it.
    pub(crate) fn covers(&self, right: Right, subject: &str) -> bool {
        self.0.iter().any(|grant| grant.right == right && subject.starts_with(grant.prefix.as_str()))
    }

    pub(crate) fn texts(&self) -> Vec<String> {
        self.0.iter().map(Grant::to_string).collect()
    }

    pub(crate) fn has_change_feed(&self, name: &str) -> bool {
        self.0.iter().any(|grant| grant.right == Right::ChangeFeed && grant.prefix == name)
    }

    /// Whether they are some, and none of them is within a space.
    pub fn are_only_change_feeds(&self) -> bool {
        !self.0.is_empty() && self.0.iter().all(|grant| grant.right == Right::ChangeFeed)
    }

    pub(super) fn from_items<'a>(items: impl Iterator<Item = &'a str>) -> Result<Self, String> {
        items.map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

impl FromStr for Rights {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::from_items(text.split(','))
    }
}

impl Serialize for Rights {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.texts())
    }
}

/// From text with commas, or from an array, in which a comma in a prefix cannot add a right.
impl<'de> Deserialize<'de> for Rights {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "`can` must be a string or an array of strings")]
        enum Written {
            Text(String),
            Items(Vec<String>),
        }
        match Written::deserialize(deserializer)? {
            Written::Text(text) => text.parse(),
            Written::Items(items) => Self::from_items(items.iter().map(String::as_str)),
        }
        .map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_covers_only_what_starts_with_it() {
        let rights: Rights = "read:inbox/7/, write,read:a:b".parse().unwrap();
        assert!(rights.covers(Right::Read, "inbox/7/1") && rights.covers(Right::Read, "a:b"));
        assert!(rights.covers(Right::Write, "anything"));
        for subject in ["inbox/7", "inbox/70/1", "", "@inbox/7/"] {
            assert!(!rights.covers(Right::Read, subject), "{subject}");
        }
        assert!(!rights.has_any(Right::Post));
    }

    #[test]
    fn refuses_what_it_does_not_understand() {
        for text in ["", "read,", "admin", "Read", "read:", "deploy:", "operate:x"] {
            assert!(text.parse::<Rights>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_comma_in_an_array_item_adds_no_right() {
        let rights: Rights = serde_json::from_str(r#"["read:inbox/x,deploy"]"#).unwrap();
        assert!(rights.covers(Right::Read, "inbox/x,deploy/1"));
        assert!(!rights.has_any(Right::Deploy));
    }
}
