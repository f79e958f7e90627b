//! The claims of a provider's token, as providers write them. Nothing here says that they are genuine.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::auth::token::LAST_SECOND;

/// Microsoft Entra dates both `iat` and `nbf` so many seconds back. Its tokens have an id in the claim `uti`.
const ENTRAS_BACKDATING: f64 = 300.0;

/// The values stay text, so that a stranger's cannot nest until the stack ends.
type Object = BTreeMap<String, Box<RawValue>>;

pub struct Said(Object);

impl Said {
    /// From the middle part of a token.
    pub fn parse(part: &str) -> Option<Self> {
        super::jwt::decode(part).map(Self)
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// RFC 8417 names each event by a URI.
    pub fn tells_of_an_event(&self) -> bool {
        matches!(self.get::<Object>("events"), Ok(Some(events)) if events.keys().any(|it| it.contains(':')))
    }

    /// Those that it may stand for. Some providers list all clients of a project, and then only the token's own counts.
    pub fn audiences(&self) -> Vec<String> {
        let all: Vec<String> = match self.get::<String>("aud") {
            Ok(one) => Vec::from_iter(one),
            Err(_) => self.get("aud").ok().flatten().unwrap_or_default(),
        };
        let mut clients = ["azp", "client_id"].into_iter().filter_map(|name| self.text(name).ok());
        clients.find(|client| all.contains(client)).map_or(all, |client| vec![client])
    }

    /// By its provider's clock, it was not issued before this second. One that does not say in seconds counts as old.
    pub fn second_of_issue(&self) -> u64 {
        let time = |name| self.get::<f64>(name).ok().flatten().filter(|&it| it < LAST_SECOND);
        let is_backdated = self.has("uti") && time("nbf") == time("iat");
        let issued = time("iat").map(|iat| if is_backdated { iat + ENTRAS_BACKDATING } else { iat });
        // No token is older than its user's sign-in.
        issued.into_iter().chain(time("auth_time")).fold(0.0, f64::max) as u64
    }

    /// By its whole name, which may have dots, or else as a path into objects.
    pub fn raw(&self, name: &str) -> Option<Box<RawValue>> {
        // Many providers let anyone sign up with any address.
        let is_true = |name| self.0.get(name).is_some_and(|it| matches!(it.get(), "true" | r#""true""#));
        if name == "email" && !is_true("email_verified") {
            return None;
        }
        self.0.get(name).cloned().or_else(|| {
            let mut path = name.split('.');
            let outer = self.0.get(path.next()?)?.clone();
            path.try_fold(outer, |it, field| serde_json::from_str::<Object>(it.get()).ok()?.remove(field))
        })
    }

    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, String> {
        let parsed = self.raw(name).map(|raw| serde_json::from_str::<Option<T>>(raw.get()));
        Ok(parsed.transpose().map_err(|_| format!("its claim `{name}` is of the wrong type"))?.flatten())
    }

    /// A string, or the digits of a whole number.
    pub fn text(&self, name: &str) -> Result<String, String> {
        let text = match self.raw(name) {
            Some(raw) if raw.get().bytes().all(|byte| byte.is_ascii_digit()) => Some(raw.get().to_owned()),
            _ => self.get::<String>(name)?,
        };
        let verified = if name == "email" { " with `email_verified: true`" } else { "" };
        text.filter(|text| !text.is_empty()).ok_or_else(|| format!("it has no claim `{name}`{verified}"))
    }
}
