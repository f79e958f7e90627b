//! Asking a provider for its keys, by OpenID Connect's discovery.

use std::time::Duration;

use hyper::Uri;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tidewell_model::Millis;
use tidewell_model::ids::excerpt;

use super::keys::Key;
use crate::{Backend, Fetched};

/// For all requests together.
const PATIENCE: Duration = Duration::from_secs(15);
const MOST_REDIRECTS: usize = 5;
const MOST_KEYS: usize = 200;

/// A provider's answer. Whatever key it lacks has been withdrawn.
pub struct Published {
    /// Sorted, so that equal sets are equal.
    pub keys: Vec<Key>,
    /// Why good tokens may be refused.
    pub flaw: Option<String>,
    pub clock: Option<Reading>,
}

/// What a provider's clock showed, and when by this node's monotonic one.
#[derive(Clone, Copy)]
pub struct Reading {
    second: u64,
    at: Millis,
}

impl Reading {
    pub fn second_at(self, mono: Millis) -> u64 {
        self.second + mono.saturating_sub(self.at) / 1000
    }
}

/// Whoever can change the keys on their way can sign tokens, so plain HTTP must stay on the machine.
pub fn safe_url(text: &str) -> Result<Uri, String> {
    let url =
        text.parse::<Uri>().ok().filter(|url| url.authority().is_some_and(|it| !it.as_str().contains('@')));
    let is_loopback = |host: &str| {
        host == "localhost"
            || host.trim_matches(['[', ']']).parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback())
    };
    url.filter(|url| match url.scheme_str() {
        Some("http") => url.host().is_some_and(is_loopback),
        scheme => scheme == Some("https"),
    })
    .ok_or_else(|| format!("{:?} must be a URL with https://, or with http:// on loopback", excerpt(text)))
}

/// An error is an outage, which says nothing about the keys.
pub async fn fetch(backend: &dyn Backend, issuer: &str) -> Result<Published, String> {
    #[derive(Deserialize)]
    struct Discovery {
        issuer: String,
        jwks_uri: String,
    }
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<Box<RawValue>>,
    }
    let both = async {
        let (found, clock) =
            get::<Discovery>(backend, format!("{issuer}/.well-known/openid-configuration")).await?;
        if super::canonical(&found.issuer) != issuer {
            return Err(format!("{issuer} calls itself {:?}, so give that URL", excerpt(&found.issuer)));
        }
        Ok((get::<KeySet>(backend, found.jwks_uri).await?.0, clock))
    };
    let late = |_| format!("{issuer} did not answer within {PATIENCE:?}");
    let (set, clock) = tokio::time::timeout(PATIENCE, both).await.map_err(late)??;
    let mut keys = Vec::from_iter(set.keys.iter().filter_map(|entry| Key::usable(entry.get())));
    let flaw = match keys.len() {
        0 => Some(format!("{issuer} has no key for ES256, EdDSA, or RS256 with 2,048 bits or more")),
        1..=MOST_KEYS => None,
        count => Some(format!("{issuer} has {count} keys, of which only the first {MOST_KEYS} are used")),
    };
    keys.truncate(MOST_KEYS);
    keys.sort();
    Ok(Published { keys, flaw, clock })
}

async fn get<T: DeserializeOwned>(
    backend: &dyn Backend,
    mut url: String,
) -> Result<(T, Option<Reading>), String> {
    for _ in 0..=MOST_REDIRECTS {
        let asked = safe_url(&url)?;
        let is_secure = asked.scheme_str() == Some("https");
        match backend.fetch(asked).await.map_err(|cause| format!("cannot get {url}: {cause}"))? {
            Fetched::Moved(to) if is_secure && !to.starts_with("https:") => {
                return Err(format!("{url} redirects to a URL without https://"));
            }
            Fetched::Moved(to) => url = to,
            Fetched::Document { body, date } => {
                let document = serde_json::from_slice(&body).map_err(|cause| {
                    format!("{url} is not as OpenID Connect describes it: {}", excerpt(&cause.to_string()))
                })?;
                return Ok((document, date.map(|second| Reading { second, at: backend.mono() })));
            }
        }
    }
    Err(format!("cannot get {url}: there are more than {MOST_REDIRECTS} redirects"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_travel_in_plain_text_only_on_loopback() {
        for url in
            ["https://a.example/realms/b", "http://localhost:1", "http://127.0.0.2", "http://[::1]:80/a"]
        {
            assert!(safe_url(url).is_ok(), "{url}");
        }
        for url in
            ["a.example", "http://a.example", "http://localhost@a.example", "http://127.0.0.1.a.example", ""]
        {
            assert!(safe_url(url).is_err(), "{url}");
        }
    }
}
