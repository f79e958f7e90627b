//! A confined program's rights. [`Can::check`] is the one judge of all that it does.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use url::{Position, Url};

use super::HostAndPort;
use crate::hook::Hook;
use crate::ids::excerpt;
use crate::limits::{DOC_ID_BYTES, PROGRAM_RIGHTS};
use crate::outbox::{Effect, HttpRequest, Letter, MaybeSecret};
use crate::program::Manifest;
use crate::{ApiError, ErrorCode, EventError, EventErrorCode, Name, Text};

/// Stored, so new kinds go last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Grant {
    /// A prefix of ids, which is empty for all.
    Read(Text),
    Write(Text),
    /// Without a space it means the program's own, and without a stream all that do not start with `_`.
    Send {
        space: Option<Name>,
        program: Name,
        stream: Option<Name>,
    },
    Secret(Name),
    Request(HostAndPort),
    Schedule,
    Hooks,
}

impl Grant {
    /// Whether it allows all that `other` does.
    fn covers(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Read(wide), Self::Read(narrow)) | (Self::Write(wide), Self::Write(narrow)) => {
                narrow.starts_with(&**wide)
            }
            (Self::Send { stream: None, .. }, Self::Send { space, program, stream: Some(stream) }) => {
                !stream.starts_with('_')
                    && *self == Self::Send { space: space.clone(), program: program.clone(), stream: None }
            }
            _ => self == other,
        }
    }
}

impl FromStr for Grant {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let name = |text| Name::new(text).map_err(|error| error.message);
        match text.split_once(':').map_or((text, None), |(kind, subject)| (kind, Some(subject))) {
            // An empty variable in a template must not grant the whole space.
            ("read" | "write", Some("")) => Err("its prefix is empty; leave out the ':' to allow all".into()),
            ("read" | "write", Some(prefix)) if prefix.len() > DOC_ID_BYTES => {
                Err(format!("a prefix has at most {DOC_ID_BYTES} bytes"))
            }
            ("write", Some(prefix)) if prefix.starts_with('@') => {
                Err("derived values cannot be written".into())
            }
            ("read", prefix) => Ok(Self::Read(prefix.unwrap_or_default().into())),
            ("write", prefix) => Ok(Self::Write(prefix.unwrap_or_default().into())),
            ("send", address) => {
                let mut parts = address.unwrap_or_default().rsplitn(3, '/');
                let (Some(stream), Some(program)) = (parts.next(), parts.next()) else {
                    return Err("use send:PROGRAM/STREAM, send:PROGRAM/ or send:SPACE/PROGRAM/STREAM".into());
                };
                let stream = Some(stream).filter(|stream| !stream.is_empty()).map(name).transpose()?;
                Ok(Self::Send { space: parts.next().map(name).transpose()?, program: name(program)?, stream })
            }
            ("secret", Some(secret)) => name(secret).map(Self::Secret),
            ("request", Some(host)) => Ok(Self::Request(host.parse()?)),
            ("schedule", None) => Ok(Self::Schedule),
            ("hooks", None) => Ok(Self::Hooks),
            _ => Err(
                "use read:PREFIX, write:PREFIX, send:PROGRAM/STREAM, secret:NAME, request:HOST, schedule or hooks"
                    .into(),
            ),
        }
    }
}

impl fmt::Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let colon = |prefix: &str| if prefix.is_empty() { "" } else { ":" };
        match self {
            Self::Read(prefix) => write!(f, "read{}{prefix}", colon(prefix)),
            Self::Write(prefix) => write!(f, "write{}{prefix}", colon(prefix)),
            Self::Send { space, program, stream } => {
                let space = space.as_ref().map(|space| format!("{space}/")).unwrap_or_default();
                write!(f, "send:{space}{program}/{}", stream.as_deref().unwrap_or_default())
            }
            Self::Secret(name) => write!(f, "secret:{name}"),
            Self::Request(host) => write!(f, "request:{host}"),
            Self::Schedule => f.write_str("schedule"),
            Self::Hooks => f.write_str("hooks"),
        }
    }
}

/// Something that a program does beyond its own memory.
#[derive(Clone, Copy)]
pub enum Access<'a> {
    /// An id, or a prefix and so all ids under it.
    Read(&'a str),
    Write(&'a str),
    /// To this space.
    Send(&'a Name, &'a Letter),
    /// With the value of its URL, if that is a secret and is known yet.
    Request(&'a HttpRequest, Option<&'a str>),
}

impl<'a> Access<'a> {
    pub fn of(effect: &'a Effect) -> Option<Self> {
        match effect {
            Effect::Send { target, letter, .. } => Some(Self::Send(target, letter)),
            Effect::Request(request) => Some(Self::Request(request, None)),
            // Each program has keys of its own.
            Effect::Cancel { .. } | Effect::KeepSeed(_) => None,
        }
    }
}

/// Names the right that a program lacks. It tells nothing that the program did not say itself.
#[derive(Debug, PartialEq, Eq)]
pub struct Lack(String);

impl From<Lack> for EventError {
    fn from(Lack(message): Lack) -> Self {
        Self::new(EventErrorCode::Forbidden, message)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Can(Arc<Vec<Grant>>);

impl Can {
    pub fn parse(texts: &[impl AsRef<str>]) -> Result<Self, ApiError> {
        if texts.len() > PROGRAM_RIGHTS {
            let message = format!("`can` has {} rights; the limit is {PROGRAM_RIGHTS}", texts.len());
            return Err(ApiError::new(ErrorCode::LimitExceeded, message));
        }
        let grants = texts.iter().map(AsRef::as_ref).map(|text| {
            let message = |why| format!("{:?} is not a program's right: {why}", excerpt(text));
            text.parse().map_err(|why: String| ApiError::new(ErrorCode::BadRequest, message(why)))
        });
        Ok(Self(Arc::new(grants.collect::<Result<_, _>>()?)))
    }

    pub fn texts(&self) -> Vec<String> {
        self.0.iter().map(Grant::to_string).collect()
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.len() * size_of::<Grant>() + postcard::experimental::serialized_size(self).unwrap_or(0)
    }

    /// What both allow.
    pub(super) fn within(&self, other: &Self) -> Self {
        let mut shared = Vec::new();
        for own in self.0.iter() {
            if other.0.iter().any(|it| it.covers(own)) {
                shared.push(own.clone());
                continue;
            }
            for part in other.0.iter().filter(|it| own.covers(it)) {
                if !shared.contains(part) {
                    shared.push(part.clone());
                }
            }
        }
        Self(Arc::new(shared))
    }

    /// A host that it grants and `old` did not.
    pub(super) fn host_beyond(&self, old: Option<&Self>) -> Option<&HostAndPort> {
        self.0.iter().find_map(|grant| match grant {
            Grant::Request(host) if !old.is_some_and(|old| old.0.contains(grant)) => Some(host),
            _ => None,
        })
    }

    /// For the program of this name in this space.
    pub fn check(&self, space: &Name, program: &Name, access: Access<'_>) -> Result<(), Lack> {
        let lacking = self.lacking(space, program, access);
        lacking.map_or(Ok(()), |right| Err(Lack(format!("the program {program:?} lacks the right {right}"))))
    }

    /// Triggers and indexes are given documents without asking, so no program is installed with any that it may not read.
    pub fn check_code(&self, space: &Name, program: &Name, manifest: &Manifest) -> Result<(), ApiError> {
        let Manifest { triggers, indexes, streams: _, derived: _, queries: _, schedules, hooks } = manifest;
        for Hook { stream, secret, .. } in hooks {
            let needed = [Grant::Hooks, Grant::Secret(secret.clone())];
            if let Some(grant) = needed.iter().find(|grant| !self.0.contains(grant)) {
                let message = format!(
                    "the program {program:?} lacks the right `{grant}`, which its hook {stream:?} needs"
                );
                return Err(ApiError::new(ErrorCode::Forbidden, message));
            }
        }
        if let Some(first) = schedules.first().filter(|_| !self.0.contains(&Grant::Schedule)) {
            let stream = &first.stream;
            let message = format!(
                "the program {program:?} lacks the right `schedule`, which its schedule {stream:?} needs"
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let triggers = triggers.iter().map(|prefix| (prefix, "onChange", prefix.as_str()));
        let indexes = indexes.iter().map(|index| (&index.prefix, "index", index.name.as_str()));
        triggers.chain(indexes).try_for_each(|(prefix, kind, name)| {
            self.check(space, program, Access::Read(prefix)).map_err(|Lack(lack)| {
                ApiError::new(ErrorCode::Forbidden, format!("{lack}, which its {kind} {name:?} needs"))
            })
        })
    }

    fn lacking(&self, home: &Name, own: &Name, access: Access<'_>) -> Option<String> {
        let has = |covers: &dyn Fn(&Grant) -> bool| self.0.iter().any(covers);
        let needed = match access {
            Access::Read(id) => {
                let owner = id.strip_prefix('@').and_then(|id| id.split_once('/'));
                let may = owner.is_some_and(|(owner, _)| owner == own.as_str())
                    || has(&|grant| matches!(grant, Grant::Read(prefix) if id.starts_with(&**prefix)));
                (!may).then(|| Grant::Read(id.into()))
            }
            Access::Write(id) => {
                let may = has(&|grant| matches!(grant, Grant::Write(prefix) if id.starts_with(&**prefix)));
                (!may).then(|| Grant::Write(id.into()))
            }
            Access::Send(target, letter) => {
                let may = (target, &letter.program) == (home, own)
                    || has(&|grant| {
                        let Grant::Send { space, program, stream } = grant else { return false };
                        (space.as_ref().unwrap_or(home), program) == (target, &letter.program)
                            && stream
                                .as_ref()
                                .map_or(!letter.stream.starts_with('_'), |it| *it == letter.stream)
                    });
                (!may).then(|| Grant::Send {
                    space: (target != home).then(|| target.clone()),
                    program: letter.program.clone(),
                    stream: Some(letter.stream.clone()),
                })
            }
            Access::Request(request, secret_url) => return self.lacking_for(request, secret_url),
        };
        needed.map(|grant| format!("`{grant}`"))
    }

    fn lacking_for(&self, request: &HttpRequest, secret_url: Option<&str>) -> Option<String> {
        let mut secrets = request.carried_secrets().chain(&request.sign).cloned().map(Grant::Secret);
        if let Some(grant) = secrets.find(|grant| !self.0.contains(grant)) {
            return Some(format!("`{grant}`"));
        }
        let mut hosts =
            self.0.iter().filter_map(|it| if let Grant::Request(host) = it { Some(host) } else { None });
        match &request.url {
            MaybeSecret::Plain(text) => match Url::parse(text) {
                Ok(url) if hosts.any(|host| host.allows(&url)) => None,
                Ok(url) => {
                    Some(format!("`request:{}`", excerpt(&url[Position::BeforeHost..Position::AfterPort])))
                }
                Err(_) => Some(format!("`request` for {:?}, which is no URL", excerpt(text))),
            },
            MaybeSecret::Secret(name) => {
                let url = secret_url.map(Url::parse);
                let may =
                    hosts.any(|host| url.iter().all(|url| url.as_ref().is_ok_and(|url| host.allows(url))));
                (!may).then(|| format!("`request` for the host of the secret URL {name:?}"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Json;

    fn may(can: &[&str], access: Access<'_>) -> bool {
        Can::parse(can).unwrap().check(&"home".parse().unwrap(), &"me".parse().unwrap(), access).is_ok()
    }

    #[test]
    fn a_program_reads_what_it_is_granted_and_its_own_values() {
        let can = ["read:issues/", "write:mine/", "read:@tracker/open"];
        for id in ["issues/", "issues/1", "@me/", "@me/sum", "@tracker/open"] {
            assert!(may(&can, Access::Read(id)) && !may(&can, Access::Write(id)), "{id}");
        }
        for id in ["", "issues", "mine/1", "@", "@me", "@me2/sum", "@tracker/", "@issues/1", "@#me/by"] {
            assert!(!may(&can, Access::Read(id)) && may(&["read"], Access::Read(id)), "{id}");
        }
    }

    #[test]
    fn sends_are_matched_as_addresses_and_not_as_text() {
        let sends = |address: &str| {
            let names: Vec<Name> = address.split('/').map(|name| name.parse().unwrap()).collect();
            let (program, stream) = (names[1].clone(), names[2].clone());
            let letter = Letter { tenant: None, program, stream, payload: Json::NULL, reply_to: None };
            may(&["send:a/b", "send:c/", "send:far/d/_e", "send:home/f/g"], Access::Send(&names[0], &letter))
        };
        for address in ["home/a/b", "home/c/any", "far/d/_e", "home/f/g", "home/me/_any"] {
            assert!(sends(address), "{address}");
        }
        for address in ["home/a/bb", "a/b/c", "far/a/b", "c/x/y", "home/c/_reply", "home/d/_e", "far/me/x"] {
            assert!(!sends(address), "{address}");
        }
    }

    #[test]
    fn rights_are_shown_as_they_are_written_and_nothing_unclear_is_one() {
        let texts = ["read", "write:a:b,c", "send:a/", "send:a/b/c", "secret:s", "request:[::1]:80"];
        assert_eq!(Can::parse(&texts).unwrap().texts(), texts);
        let unclear = "|read:|Read|write:@a|send|send:a|send:/a|send:a/*|send:a/b/c/d|send:a//|secret|secret:\
                       |request|request:|request:*.a.test|request:https://a.test|post|deploy|schedule:a|hooks:a";
        for text in unclear.split('|') {
            assert!(Can::parse(&[text]).is_err(), "{text}");
        }
    }
}
